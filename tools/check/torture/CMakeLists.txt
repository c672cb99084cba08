neap_part(torture LONG_TESTS USES neap_insight neap_audit neap_sim)

find_package(CLI11 REQUIRED)
add_executable(torture main.cc)
target_link_libraries(torture neap_torture CLI11::CLI11)
if(NOT NEAP_SANITIZE)
  find_package(mimalloc REQUIRED)
  target_link_libraries(torture mimalloc)
endif()
