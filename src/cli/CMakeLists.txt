find_package(CLI11 REQUIRED GLOBAL)
find_package(nlohmann_json REQUIRED GLOBAL)
neap_part(cli USES
  CLI11::CLI11
  nlohmann_json::nlohmann_json
  neap_catalog
  neap_os
)

add_executable(neap main.cc)
target_link_libraries(neap neap_cli)
target_compile_definitions(neap PRIVATE NEAP_VERSION="${PROJECT_VERSION}")
