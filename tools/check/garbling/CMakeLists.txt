# `neap` with one bug, for the fault run's workers. The linker puts garble.cc in PatchBuilder::Take's way.
add_executable(neap-garbling ${PROJECT_SOURCE_DIR}/src/cli/main.cc garble.cc)
target_link_libraries(neap-garbling neap_cli)
target_link_options(neap-garbling PRIVATE LINKER:--wrap=_ZN4neap5files12PatchBuilder4TakeEv)
