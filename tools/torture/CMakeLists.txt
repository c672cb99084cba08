neap_part(torture USES neap_admin neap_audit neap_sim)
target_include_directories(neap_torture PUBLIC ${PROJECT_SOURCE_DIR}/tools)

find_package(CLI11 REQUIRED)
add_executable(torture main.cc)
target_link_libraries(torture neap_torture CLI11::CLI11)
