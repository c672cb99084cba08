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
  neap_insight
  neap_model
  neap_load
  neap_host
  neap_objects
  neap_os
  neap_pool
)

# The dashboard's page goes into the program, and so does the system's copy of Chart.js.
find_file(CHART_JS chart.min.js PATHS /usr/share/javascript/chart.js REQUIRED)
file(GLOB page_files dashboard/*.html dashboard/*.css dashboard/*.js)
foreach(path ${page_files} ${CHART_JS})
  cmake_path(GET path FILENAME name)
  file(READ ${path} ${name})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
endforeach()
configure_file(dashboard/files.cc.in dashboard_files.cc @ONLY)
target_sources(neap_cli PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/dashboard_files.cc)

add_executable(neap main.cc)
target_link_libraries(neap neap_cli)
if(NOT NEAP_SANITIZE)
  find_package(mimalloc REQUIRED)
  target_link_libraries(neap_cli PUBLIC mimalloc)
  set_property(SOURCE serve/allocator.cc PROPERTY COMPILE_DEFINITIONS NEAP_MIMALLOC)
endif()
