# 3.3: one HTTP connection took all of a node's memory

**How it showed.** A chunked request whose chunk header, or trailer, never ended grew a node by as much as was sent.

**Cause.** Beast limits the header and the body, but not those two, and the socket read on whenever the parser wanted more.

**Fix.** The parser is shown 32 KiB at a time. If it can use none of that, the request gets 400. A bound on the buffer alone was the
first idea, but a whole trailer of over 64 KiB can arrive in one read, and Beast throws at a field that long.

**Test.** `OpenHttpPort.RefusesALongChunkHeaderOrTrailer`. The simulation has no HTTP.

**Cost.** Not measured. A large answer from etcd is parsed in more pieces.
