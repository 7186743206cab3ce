"""A bucket with Object Lock, and fronts before it that can fail."""
import hashlib
import hmac
import http.client
import http.server
import multiprocessing
import os
import time

from machines import wait_for

NAME, HUB, S3_PORT = "backups", "198.18.0.250", 8333
FAITHFUL, REFUSING, NO_WHOLE_PACKS = range(3)


def create(host: str) -> None:
    """Makes the bucket on a server of the rig, by a call that is signed as S3 asks."""
    when = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    scope, key = f"{when[:8]}/us-east-1/s3/aws4_request", b"AWS4" + os.environ["AWS_SECRET_ACCESS_KEY"].encode()
    empty = hashlib.sha256().hexdigest()
    headers = {"host": f"{host}:{S3_PORT}", "x-amz-bucket-object-lock-enabled": "true", "x-amz-content-sha256": empty, "x-amz-date": when}
    request = "\n".join(["PUT", "/" + NAME, "", *(f"{name}:{value}" for name, value in headers.items()), "", names := ";".join(headers), empty])
    for part in *scope.split("/"), f"AWS4-HMAC-SHA256\n{when}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}":
        key = hmac.digest(key, part.encode(), "sha256")
    headers["authorization"] = f"AWS4-HMAC-SHA256 Credential={os.environ['AWS_ACCESS_KEY_ID']}/{scope}, SignedHeaders={names}, Signature={key.hex()}"

    def is_made() -> bool:
        connection = http.client.HTTPConnection(host, S3_PORT, timeout=30)
        connection.request("PUT", "/" + NAME, headers=headers)
        return connection.getresponse().status == 200
    wait_for("the locked bucket", is_made)


class Front:
    """A proxy on the rig's own address. With NO_WHOLE_PACKS a restored store can serve from a backup, but can't copy it."""

    def __init__(self, host: str) -> None:
        context = multiprocessing.get_context("fork")
        self.mode = mode = context.Value("i", FAITHFUL)

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def answer(self) -> None:
                body = self.rfile.read(int(self.headers.get("content-length", 0)))
                is_whole_pack = self.command == "GET" and "/packs/" in self.path and "range" not in self.headers
                status, headers, data = 503, [("Content-Length", "0")], b""
                if mode.value == NO_WHOLE_PACKS and is_whole_pack:
                    status = 403
                elif mode.value != REFUSING:
                    bucket = http.client.HTTPConnection(host, S3_PORT, timeout=60)
                    bucket.request(self.command, self.path, body, dict(self.headers))  # with the call's Host, which its signature covers
                    data = (reply := bucket.getresponse()).read()
                    status, headers = reply.status, [h for h in reply.getheaders() if h[0].lower() not in ("transfer-encoding", "content-length")]
                    headers.append(("Content-Length", reply.getheader("content-length") or str(len(data))))
                self.send_response_only(status)
                for header in headers:
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(data)

            do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = answer

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, *_: object) -> None:
                """A caller that is killed breaks its connections."""

        server = Server((HUB, 0), Handler)
        self.port = server.server_address[1]
        context.Process(target=server.serve_forever, daemon=True).start()

    def url(self, folder: str) -> str:
        return f"s3://{NAME}/{folder}?endpoint=http://{HUB}:{self.port}"
