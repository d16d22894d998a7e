// Helpers that both pages share. Strings always enter the document as text, never as markup.

export const directory = JSON.parse(document.body.dataset.directory);

export const operatorOrigins = directory.addresses.map(
  (address) => new URL(`https://${address}`).origin,
);

export const getElement = (id) => document.getElementById(id);

export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

// Replaces only the nodes that differ, so that a selection in the others remains.
export function updateChildren(element, children) {
  const nodes = [...createElement("div", {}, ...children).childNodes];
  for (const [index, node] of nodes.entries()) {
    const current = element.childNodes[index];
    if (!current) element.append(node);
    else if (!current.cloneNode().isEqualNode(node.cloneNode())) current.replaceWith(node);
    else updateChildren(current, node.childNodes);
  }
  while (element.childNodes.length > nodes.length) element.lastChild.remove();
}

// Fills a notice that consists of a heading and a paragraph.
export function fillNotice(id, { heading, text, kind = "" }) {
  const notice = getElement(id);
  notice.className = `notice ${kind}`;
  // A screen reader announces every write to a live region.
  for (const [index, content] of [heading, text].entries()) {
    if (notice.children[index].textContent !== content) notice.children[index].textContent = content;
  }
}
