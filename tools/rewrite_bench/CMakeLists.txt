# Built only on request: see tools/bench/rewrite.py.
find_package(CLI11 REQUIRED)
find_package(mimalloc REQUIRED)

add_executable(rewrite_bench EXCLUDE_FROM_ALL neap.cc workload.cc)
target_link_libraries(rewrite_bench mimalloc neap_os neap_pool CLI11::CLI11)

set(NEAP_ROCKSDB "" CACHE PATH "Where RocksDB is installed, to build rewrite_peer")
if(NEAP_ROCKSDB)
  # A program of its own, so that RocksDB runs on the LZ4 that came with it.
  add_executable(rewrite_peer EXCLUDE_FROM_ALL rocksdb.cc workload.cc)
  target_include_directories(rewrite_peer SYSTEM PRIVATE ${NEAP_ROCKSDB}/include)
  target_link_libraries(rewrite_peer mimalloc ${NEAP_ROCKSDB}/lib/librocksdb.so neap_base CLI11::CLI11)
  target_link_options(rewrite_peer PRIVATE -Wl,--allow-shlib-undefined)
endif()
