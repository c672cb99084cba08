"""An S3 server on loopback that can be slow, full or down."""

import hashlib
import http.server
import os
import threading
import time
import urllib.parse


def error(status, code):
    return (status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode(), None)


class Store:
    def __init__(self):
        # The commands that a test runs must have credentials, and never the caller's own.
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[name]
        os.environ.update(AWS_ACCESS_KEY_ID="made-up", AWS_SECRET_ACCESS_KEY="made-up-too")
        self.objects, self.lock = ({}, threading.Lock())
        self.delay, self.down, self.capacity, self.hook = (0, False, None, None)
        store = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = ("HTTP/1.1", True)

            def log_message(self, *_):
                pass

            def serve(self):
                size = int(self.headers.get("Content-Length") or 0)
                if len((body := self.rfile.read(size))) < size:
                    self.close_connection = True
                    return
                url = urllib.parse.urlsplit(self.path)
                key = url.path.split("/", 2)[2] if url.path.count("/") > 1 else ""
                query = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
                method, headers = (self.command, self.headers)

                def apply():
                    return store.apply(method, key, query, headers, body)

                time.sleep(store.delay)
                status, data, tag = (
                    error(503, "ServiceUnavailable")
                    if store.down
                    else store.hook(method, key, body, apply) if store.hook else apply()
                )
                self.send_response(status)
                self.send_header("Content-Length", len(data))
                if tag:
                    self.send_header("ETag", tag)
                self.end_headers()
                self.wfile.write(data)

            do_GET = do_PUT = do_DELETE = serve

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, *_):
                pass

        self.server = Server(("127.0.0.1", 0), Handler)
        self.endpoint = f"http://127.0.0.1:{self.server.server_port}"
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def used(self, part=""):
        return sum((len(data) for key, (data, _) in list(self.objects.items()) if part in key))

    def apply(self, method, key, query, headers, body):
        with self.lock:
            old = self.objects.get(key)
            if "versioning" in query:
                return (200, b"<VersioningConfiguration/>", None)
            if "list-type" in query:
                prefix = query["prefix"]
                rests = sorted((k[len(prefix):] for k in self.objects if k.startswith(prefix)))
                xml = [
                    f"<Contents><Key>{prefix}{r}</Key>"
                    f"<Size>{len(self.objects[prefix + r][0])}</Size></Contents>"
                    for r in rests
                    if "/" not in r
                ]
                xml += [
                    f"<CommonPrefixes><Prefix>{prefix}{f}/</Prefix></CommonPrefixes>"
                    for f in {r.split("/")[0] for r in rests if "/" in r}
                ]
                return (
                    200,
                    (
                        "<ListBucketResult><IsTruncated>false</IsTruncated>"
                        + "".join(xml)
                        + "</ListBucketResult>"
                    ).encode(),
                    None,
                )
            if method == "GET":
                return (200, *old) if old else error(404, "NoSuchKey")
            if method == "DELETE":
                self.objects.pop(key, None)
                return (204, b"", None)
            if headers.get("If-Match") and (not old):
                return error(404, "NoSuchKey")
            if old and (headers.get("If-None-Match") or headers.get("If-Match", old[1]) != old[1]):
                return error(412, "PreconditionFailed")
            if (
                self.capacity is not None
                and self.used() + len(body) - len(old[0] if old else b"") > self.capacity
            ):
                return error(403, "QuotaExceeded")
            self.objects[key] = (body, '"%s"' % hashlib.md5(body).hexdigest())
            return (200, b"", self.objects[key][1])

    def place(self, c):
        return ("s3://bucket/neap", "--endpoint", self.endpoint, "--key-file", c.scratch + "/key")

    def attach(self, c, *flags):
        c.neap("archive", "set", "--to", *self.place(c), *flags)


def row(c, db):
    """Its row in `archive show`."""
    return next(
        (
            r
            for r in c.json("archive", "show")["databases"]
            if r["name"] == db and (not r["dropped"])
        )
    )


def caught_up(c, db, seconds=60):
    from cluster import wait_for

    return wait_for(
        lambda: (r := row(c, db))["behind_s"] == 0 and r["newest"] and (not r["note"]) and r,
        seconds,
        f"the archive has {db}",
        pause=0.3,
    )
