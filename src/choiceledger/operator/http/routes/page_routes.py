"""The resident's page, the status page and their files. None of them needs a majority."""

import functools
import hashlib
import html
import ssl
from collections.abc import Awaitable, Callable
from importlib import resources

import msgspec
from aiohttp import web

from choiceledger.api.consent_form import decode_form
from choiceledger.api.residents import Directory
from choiceledger.operator.http.limits.admission import RequestClass
from choiceledger.operator.http.routing import PUBLIC, PUBLIC_ADDRESSES, Call, Route

_PAGE_DIRECTORY = resources.files("choiceledger.operator.http") / "pages"
_CONTENT_TYPES = {"css": "text/css", "js": "text/javascript"}
_STATIC_FILES = {
    file.name: (file.read_bytes(), _CONTENT_TYPES[suffix])
    for file in _PAGE_DIRECTORY.iterdir()
    if (suffix := file.name.rpartition(".")[2]) in _CONTENT_TYPES
}
# A page names its files under their digest, so a browser never combines two releases.
_STATIC_DIGEST = hashlib.sha256(msgspec.json.encode(_STATIC_FILES, order="sorted")).hexdigest()[:12]


async def get_directory(call: Call) -> Directory:
    service = call.service
    form = decode_form(service.state.consent_form)
    addresses = (
        form.public_addresses
        or call.request.app[PUBLIC_ADDRESSES]
        or tuple(member.http_address for member in call.get_members())
    )
    ledger_id = service.credentials.genesis_hash.hex()
    return Directory(ledger_id, addresses, service.get_time_ms(), form.contact)


async def render_page(template: str, call: Call) -> web.Response:
    """Embed the directory, so that a loaded page outlives the operator that served it."""
    directory = await get_directory(call)
    origins = " ".join(f"https://{address}" for address in directory.addresses)
    policy = (
        f"default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self' {origins}; "
        "img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'"
    )
    return web.Response(
        text=template.replace("{directory}", html.escape(msgspec.json.encode(directory).decode())),
        content_type="text/html",
        headers={
            "Content-Security-Policy": policy,
            "Cross-Origin-Opener-Policy": "same-origin",
            "Referrer-Policy": "no-referrer",
        },
    )


async def get_static_file(call: Call) -> web.Response:
    name = call.request.match_info["name"]
    if name not in _STATIC_FILES or call.request.match_info["digest"] != _STATIC_DIGEST:
        raise web.HTTPNotFound
    response = _create_file_response(name)
    response.headers["Cache-Control"] = "max-age=31536000, immutable"
    return response


async def get_service_worker(call: Call) -> web.Response:
    return _create_file_response("worker.js")


def _create_file_response(name: str) -> web.Response:
    content, content_type = _STATIC_FILES[name]
    return web.Response(body=content, content_type=content_type, charset="utf-8")


async def get_authority_certificate(call: Call) -> web.Response:
    pem = ssl.DER_cert_to_PEM_cert(call.service.credentials.authority_der)
    return web.Response(text=pem, content_type="application/x-pem-file")


def _read_template(name: str) -> str:
    return (
        (_PAGE_DIRECTORY / name).read_text("utf-8").replace("{static}", f"/static/{_STATIC_DIGEST}")
    )


_render_resident_page = functools.partial(render_page, _read_template("resident.html"))
_HANDLERS: dict[str, Callable[[Call], Awaitable[object]]] = {
    "/": _render_resident_page,
    "/resident": _render_resident_page,
    "/resident{suffix:.+}": _render_resident_page,  # A link that a mail program has altered.
    "/status": functools.partial(render_page, _read_template("status.html")),
    "/static/{digest}/{name}": get_static_file,
    "/worker.js": get_service_worker,
    "/authority.pem": get_authority_certificate,
    "/v1/resident/directory": get_directory,
}
ROUTES = tuple(
    Route("GET", path, handler, PUBLIC, RequestClass.PAGE, has_read_barrier=False)
    for path, handler in _HANDLERS.items()
)
