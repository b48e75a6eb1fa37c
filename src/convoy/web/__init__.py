"""The dashboard, and in `v1` plain HTTP for other programs.

`site` and `v1.front` run inside a broker, and hand the work to the `analyst` process. `tunnel` runs on the
user's machine, and `static` in the browser.
"""
