# Built only on request: see tools/bench/write_amp.py.
find_package(CLI11 REQUIRED)

add_executable(write_amp EXCLUDE_FROM_ALL neap.cc ${PROJECT_SOURCE_DIR}/tests/engine/rig.cc)
target_include_directories(write_amp PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(write_amp neap_engine neap_sim CLI11::CLI11)

neap_rocksdb_peer(write_amp_peer rocksdb.cc USES CLI11::CLI11)
