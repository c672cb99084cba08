"""A client that keeps each reply's exact RESP type, which stock clients hide."""

import socket

from harness import PASSWORD, split_address


def encode(*command):
    words = [word if isinstance(word, bytes) else str(word).encode() for word in command]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words)


class Connection:
    """Replies are (type, value), such as ("+", b"OK"), (":", 1), ("$", None) or ("*", [...])."""

    def __init__(self, address):
        self.socket = socket.create_connection(split_address(address), timeout=60)
        self.stream = self.socket.makefile("rb")

    def close(self):
        self.stream.close()
        self.socket.close()

    def read(self):
        line = self.stream.readline()
        if not line:
            raise ConnectionError("closed by the server")
        kind, rest = chr(line[0]), line[1:-2]
        if kind in "+-_,#(":
            return kind, rest
        number = int(rest)
        if kind == ":":
            return kind, number
        if number < 0:
            return kind, None
        if kind in "$=":
            return kind, self.stream.read(number + 2)[:-2]
        return kind, [self.read() for _ in range(number * (2 if kind == "%" else 1))]

    def pipeline(self, commands):
        self.socket.sendall(b"".join(encode(*command) for command in commands))
        return [self.read() for _ in commands]

    def __call__(self, *command):
        return self.pipeline([command])[0]


OK = ("+", b"OK")


def log_in(cluster, database, host="host-0"):
    connection = Connection(cluster.node(host)["client"])
    assert connection("AUTH", database, PASSWORD) == OK
    return connection


def is_error(reply, start):
    return reply[0] == "-" and reply[1].startswith(start.encode())
