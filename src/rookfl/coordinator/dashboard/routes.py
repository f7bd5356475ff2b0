"""The dashboard's HTTP routes. The static files hold no data, and need no token."""

from collections.abc import Mapping
from importlib import resources
from typing import Literal, get_args, get_origin, get_type_hints

import msgspec
from aiohttp import web

from rookfl.coordinator.dashboard.page import DashboardPage, PageQuery
from rookfl.core.records.rounds import Phase
from rookfl.node.http import create_json_response
from rookfl.node.listener import parse_integer
from rookfl.protocol.access import OperatorRole
from rookfl.protocol.errors import ErrorCode, RefusalError

DASHBOARD_PATH = "/dashboard/"
CONTENT_PATH = "/dashboard/content"
SERIES_PATH = "/dashboard/series"
# Absent from a request with the monitoring token.
ROLE_KEY = web.RequestKey[OperatorRole]("role")
OPERATOR_KEY = web.RequestKey[str]("operator")

_SCRIPTS = (
    "dashboard.js",
    "charts.js",
    "position.js",
    "vendor/chart.umd.min.js",
    "vendor/idiomorph.min.js",
)
# The file name and the content type, by path.
_STATIC_FILES = {
    DASHBOARD_PATH: ("index.html", "text/html"),
    DASHBOARD_PATH + "dashboard.css": ("dashboard.css", "text/css"),
    DASHBOARD_PATH + "icon.svg": ("icon.svg", "image/svg+xml"),
    **{DASHBOARD_PATH + name: (name, "text/javascript") for name in _SCRIPTS},
}
_REDIRECTED_PATHS = ("/", "/dashboard")
PUBLIC_PATHS = (*_STATIC_FILES, *_REDIRECTED_PATHS)

# A link that is copied from a sentence can end with these. No valid parameter does.
_TRAILING_PUNCTUATION = ".,;:!?)]'\" "
# By parameter of the page: the values that it allows.
_QUERY_CHOICES: dict[str, tuple[str, ...]] = {"phase": tuple(Phase)} | {
    name: get_args(hint)
    for name, hint in get_type_hints(PageQuery).items()
    if get_origin(hint) is Literal
}

_HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
        "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
    ),
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
}


def create_dashboard_routes(page: DashboardPage) -> list[web.RouteDef]:
    directory = resources.files(__package__) / "static"
    texts = {
        path: (directory / name).read_text("utf-8") for path, (name, _) in _STATIC_FILES.items()
    }

    async def get_file(request: web.Request) -> web.Response:
        _, content_type = _STATIC_FILES[request.path]
        return web.Response(text=texts[request.path], content_type=content_type, headers=_HEADERS)

    async def get_content(request: web.Request) -> web.Response:
        content = await page.render_content(parse_page_query(request.query), request.get(ROLE_KEY))
        return web.Response(text=content, content_type="text/html", headers=_HEADERS)

    async def get_series(request: web.Request) -> web.Response:
        job_id, series_id = request.query.get("job", ""), request.query.get("series_id", "")
        offset = parse_integer(request.query.get("offset", "0"), "offset")
        return create_json_response(
            page.get_series(job_id, series_id, offset, request.get(ROLE_KEY))
        )

    async def redirect_to_dashboard(request: web.Request) -> web.Response:
        raise web.HTTPFound(request.rel_url.with_path(DASHBOARD_PATH).with_query(request.query))

    return [
        web.get(CONTENT_PATH, get_content),
        web.get(SERIES_PATH, get_series),
        *(web.get(path, get_file) for path in _STATIC_FILES),
        *(web.get(path, redirect_to_dashboard) for path in _REDIRECTED_PATHS),
    ]


def parse_page_query(parameters: Mapping[str, str]) -> PageQuery:
    """Unknown and empty parameters are ignored. Raises `RefusalError`."""
    fields = {
        name: parse_integer(text, name) if name in ("round", "before", "evaluation") else text
        for name, value in parameters.items()
        if (text := value.rstrip(_TRAILING_PUNCTUATION).lstrip())
    }
    for name, choices in _QUERY_CHOICES.items():
        if name in fields and fields[name] not in choices:
            message = f"{name} is {parameters[name][:40]!r}; expected one of {', '.join(choices)}"
            raise RefusalError(ErrorCode.INVALID_REQUEST, message)
    return msgspec.convert(fields, PageQuery)
