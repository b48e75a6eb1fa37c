"""A stand-in for S3 on loopback, for what a real server will not show: headers, and short or slow pages."""

import contextlib
import re
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit


class _Handler(BaseHTTPRequestHandler):
    def _answer(self, text=""):
        self.server.headers.append(self.headers)
        time.sleep(self.server.delay_s)
        status, code = self.server.errors.pop(0) if self.server.errors else (200, "")
        text = f'<?xml version="1.0"?>\n<Error><Code>{code}</Code></Error>' if code else text
        self.send_response(status)
        self.send_header("Content-Length", str(len(text)))
        self.send_header("ETag", '"0"')
        self.send_header("Last-Modified", self.date_time_string())
        self.end_headers()
        self.wfile.write(text.encode())

    def _body(self):
        return self.rfile.read(int(self.headers["Content-Length"]))

    def do_PUT(self):
        self.server.objects[unquote(urlsplit(self.path).path).removeprefix("/bucket/")] = self._body()
        self._answer()

    def do_POST(self):
        keys = re.findall("<Key>([^<]*)", self._body().decode())
        assert len(keys) <= 1000
        for key in keys:
            del self.server.objects[key]
        deleted = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
        self._answer(f"<DeleteResult>{deleted}</DeleteResult>")

    def do_GET(self):
        query = dict(parse_qsl(urlsplit(self.path).query))
        key = unquote(urlsplit(self.path).path).removeprefix("/bucket/")
        if not query and key in self.server.objects:
            return self._answer(self.server.objects[key].decode())
        if self.server.spoils(query):
            return self._answer("<Error><Code>InternalError</Code></Error>")
        first = int(query.get("continuation-token", 0))
        keys = sorted(key for key in self.server.objects if key.startswith(query.get("prefix", "")))
        end = first + self.server.page_keys
        facts = "<Size>0</Size><LastModified>2020-01-01T00:00:00Z</LastModified>"
        page = "".join(f"<Contents><Key>{key}</Key>{facts}</Contents>" for key in keys[first:end])
        if end < len(keys):
            page += f"<IsTruncated>true</IsTruncated><NextContinuationToken>{end}</NextContinuationToken>"
        if "delimiter" in query:
            folders = sorted({key.partition("/")[0] for key in keys})
            page = "".join(f"<CommonPrefixes><Prefix>{each}/</Prefix></CommonPrefixes>" for each in folders)
        return self._answer(f"<ListBucketResult>{page}</ListBucketResult>")

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def serving(page_keys=1000, delay_s=0.0):
    with ThreadingHTTPServer(("127.0.0.1", 0), _Handler) as server:
        server.objects, server.headers, server.page_keys, server.delay_s = {}, [], page_keys, delay_s
        server.errors = []  # the status and S3's code of each of the next answers
        server.spoils = lambda query: False  # the listings that it answers with 200 and an error
        server.endpoint = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield server
        finally:
            server.shutdown()
