// Helpers that both pages share. Strings always enter the document as text, never as markup.

export const directory = JSON.parse(document.body.dataset.directory);

export const getElement = (id) => document.getElementById(id);

export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}
