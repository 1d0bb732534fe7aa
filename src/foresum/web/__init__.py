"""The page that every coordinator serves. docs/guide/web.md describes it.

It is the files in `static/`, as they are. They hold no data, so they need no token: all that the
page shows, it asks of the public HTTP API. Start reading at `static/main.js`.
"""

from pathlib import Path

from aiohttp import web

STATIC = Path(__file__).with_name("static")


async def _index(_: web.Request) -> web.FileResponse:
    return web.FileResponse(STATIC / "index.html")


routes = [web.get("/", _index), web.static("/static", STATIC)]
