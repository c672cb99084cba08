# Lets benchmarks compare Neap with RocksDB, and gains Neap itself nothing. It is off since nothing
# else needs RocksDB. Turn it on to retake those figures. See journal/rewrite-speed.md.
set(NEAP_ROCKSDB "" CACHE PATH "Where RocksDB is installed, for benchmarks to compare with it")

# neap_rocksdb_peer(NAME source... [USES library...])
#
# RocksDB's side of a benchmark, built only on request. It is a program of its own, so that RocksDB
# runs on the LZ4 that came with it.
function(neap_rocksdb_peer name)
  if(NOT NEAP_ROCKSDB)
    return()
  endif()
  cmake_parse_arguments(arg "" "" "USES" ${ARGN})
  add_executable(${name} EXCLUDE_FROM_ALL ${arg_UNPARSED_ARGUMENTS})
  target_include_directories(${name} SYSTEM PRIVATE ${NEAP_ROCKSDB}/include)
  target_link_libraries(${name} ${arg_USES} ${NEAP_ROCKSDB}/lib/librocksdb.so neap_base)
  target_link_options(${name} PRIVATE -Wl,--allow-shlib-undefined)
endfunction()
