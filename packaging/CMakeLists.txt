# What `cmake --install` and the .deb contain.
include(GNUInstallDirs)

install(TARGETS neap)
install(FILES neap.bash RENAME neap DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
install(FILES ../README.md ../LICENSE ../CHANGELOG.md TYPE DOC OPTIONAL)
install(DIRECTORY ../docs ../examples examples prometheus TYPE DOC)
# The dashboard has Chart.js in it.
install(FILES /usr/share/doc/libjs-chart.js/copyright RENAME LICENSE.chart.js TYPE DOC OPTIONAL)

# The manual page comes from the program's own help, so the two can't differ.
install(CODE "execute_process(COMMAND_ERROR_IS_FATAL ANY OUTPUT_FILE ${CMAKE_CURRENT_BINARY_DIR}/neap.1
                COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/make-man-page $<TARGET_FILE:neap>)")
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/neap.1 DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)

foreach(role host worker etcd)
  configure_file(neap@.service.in neap-${role}@.service @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/neap-${role}@.service DESTINATION lib/systemd/system)
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Neap project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "replicated databases that purge deleted data on time")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "A fleet of small log-structured databases that speak the Redis protocol and\nshare one compaction pool.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS etcd-server)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst)
include(CPack)
