# See tools/bench/idle.py.
neap_rocksdb_peer(reopen_peer rocksdb.cc)
