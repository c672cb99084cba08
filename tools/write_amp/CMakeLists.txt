# Built only on request: see tools/bench/write_amp.py.
find_package(CLI11 REQUIRED)

add_executable(write_amp EXCLUDE_FROM_ALL neap.cc ${PROJECT_SOURCE_DIR}/tests/engine/rig.cc)
target_include_directories(write_amp PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(write_amp neap_engine neap_sim CLI11::CLI11)

if(NEAP_ROCKSDB)
  add_executable(write_amp_peer EXCLUDE_FROM_ALL rocksdb.cc)
  target_include_directories(write_amp_peer SYSTEM PRIVATE ${NEAP_ROCKSDB}/include)
  target_link_libraries(write_amp_peer ${NEAP_ROCKSDB}/lib/librocksdb.so neap_base CLI11::CLI11)
  target_link_options(write_amp_peer PRIVATE -Wl,--allow-shlib-undefined)
endif()
