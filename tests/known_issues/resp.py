"""A client that never resends or reconnects. `call` raises an error reply; `read` returns it."""

import socket


class Error(Exception):
    """An error reply. `word` is its class: ERR, NOAUTH, EXECABORT..."""


FAILURES = (Error, OSError)


def encode(command):
    parts = [a if isinstance(a, bytes) else str(a).encode() for a in command]
    return b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%s\r\n" % (len(p), p) for p in parts)


class Client:
    def __init__(self, address, db=None, password=None, family=0, protocol=2, timeout=10):
        host, port = address.rsplit(":", 1)
        if not host.startswith("127."):
            raise ValueError(f"{address} is not a loopback address")
        self.sock = socket.create_connection((host, int(port)), timeout)
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file = self.sock.makefile("rb")
        self.kind = None  # the type byte of the last whole reply, such as b"$"
        auth = ("AUTH", db, password) if db else ()
        try:
            if protocol == 3:
                self.call("HELLO", 3, *auth)
            elif auth:
                self.call(*auth)
            if family:
                self.call("SELECT", family)
        except FAILURES:
            self.close()
            raise

    def send(self, *commands):
        """Sends commands without waiting; take each reply with read()."""
        try:
            self.sock.sendall(b"".join(map(encode, commands)))
        except OSError:
            self.close()
            raise

    def read(self):
        """The next reply. An error reply is returned, not raised."""
        try:
            return self._parse()
        except (OSError, ValueError) as e:
            self.close()
            raise e if isinstance(e, OSError) else ConnectionError(f"bad reply: {e}")

    def _parse(self):
        line = self.file.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("connection closed")
        kind, rest = line[:1], line[1:-2]
        if kind == b"_" or (kind in b"$*" and rest == b"-1"):
            value = None
        elif kind in b"$=":
            value = self.file.read(int(rest) + 2)
            if len(value) != int(rest) + 2:
                raise ConnectionError("connection closed")
            value = value[4 if kind == b"=" else 0:-2]
        elif kind in b"*~>":
            value = [self._parse() for _ in range(int(rest))]
        elif kind == b"%":
            value = {self._parse(): self._parse() for _ in range(int(rest))}
        elif kind in b"+-":
            value = (str if kind == b"+" else Error)(rest.decode(errors="replace"))
        elif kind in b":(,#":
            value = rest == b"t" if kind == b"#" else float(rest) if kind == b"," else int(rest)
        else:
            raise ValueError(line[:40])
        self.kind = kind
        return value

    def call(self, *command):
        self.send(command)
        reply = self.read()
        if isinstance(reply, Error):
            raise reply
        return reply

    def pipeline(self, commands, batch=200):
        """One reply for each command, with `batch` commands in flight at a time."""
        commands, replies = list(commands), []
        for at in range(0, len(commands), batch):
            self.send(*commands[at:at + batch])
            replies += [self.read() for _ in commands[at:at + batch]]
        return replies

    def all(self, commands, batch=200):
        """As pipeline(), but raises the first error reply."""
        replies = self.pipeline(commands, batch)
        for reply in replies:
            if isinstance(reply, Error):
                raise reply
        return replies

    def close(self):
        self.file.close()
        self.sock.close()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()
