# Built only on request: see tools/bench/rewrite.py.
find_package(CLI11 REQUIRED)
find_package(mimalloc REQUIRED)

add_executable(rewrite_bench EXCLUDE_FROM_ALL neap.cc workload.cc)
target_link_libraries(rewrite_bench neap_cli)

neap_rocksdb_peer(rewrite_peer rocksdb.cc workload.cc USES mimalloc CLI11::CLI11)
