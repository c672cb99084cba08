# Built only on request: see tools/bench/idle.py.
if(NEAP_ROCKSDB)
  add_executable(reopen_peer EXCLUDE_FROM_ALL rocksdb.cc)
  target_include_directories(reopen_peer SYSTEM PRIVATE ${NEAP_ROCKSDB}/include)
  target_link_libraries(reopen_peer ${NEAP_ROCKSDB}/lib/librocksdb.so neap_base)
  target_link_options(reopen_peer PRIVATE -Wl,--allow-shlib-undefined)
endif()
