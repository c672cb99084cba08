find_package(CLI11 REQUIRED GLOBAL)
find_package(nlohmann_json REQUIRED GLOBAL)
find_package(prometheus-cpp REQUIRED GLOBAL)
find_package(tomlplusplus REQUIRED GLOBAL)
neap_part(cli USES
  CLI11::CLI11
  nlohmann_json::nlohmann_json
  prometheus-cpp::core
  tomlplusplus::tomlplusplus
  neap_admin
  neap_model
  neap_load
  neap_host
  neap_os
  neap_pool
)

add_executable(neap main.cc)
target_link_libraries(neap neap_cli)
if(NOT NEAP_SANITIZE)
  find_package(mimalloc REQUIRED)
  target_link_libraries(neap mimalloc)
endif()
target_compile_definitions(neap PRIVATE NEAP_VERSION="${PROJECT_VERSION}")
