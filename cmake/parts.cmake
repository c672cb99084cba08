# neap_part(NAME [LONG_TESTS] [USES library...] [TESTS_USE library...])
#
# Builds the current folder as the library neap_NAME, and tests/NAME/*.cc as the program NAME_test.
# Long tests are started first, so that a run does not end by waiting for them alone.
function(neap_part name)
  cmake_parse_arguments(arg "LONG_TESTS" "" "USES;TESTS_USE" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(neap_${name} STATIC ${sources})
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH parent)
  target_include_directories(neap_${name} PUBLIC ${parent})
  target_link_libraries(neap_${name} PUBLIC ${arg_USES})

  file(GLOB tests CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${name}/*.cc)
  if(NEAP_TESTS AND tests)
    add_executable(${name}_test ${tests})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
    target_link_libraries(${name}_test neap_${name} ${arg_TESTS_USE} GTest::gmock GTest::gtest_main)
    if(arg_LONG_TESTS)
      set(first COST 1)
    endif()
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST NO_PRETTY_VALUES DISCOVERY_TIMEOUT 60
                         WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
                         PROPERTIES LABELS ${name} ${first})
  endif()
endfunction()
