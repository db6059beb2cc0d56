include(GNUInstallDirs)

install(TARGETS neroli)
install(FILES packaging/neroli@.service DESTINATION lib/systemd/system)
install(FILES packaging/neroli.rules.yml DESTINATION ${CMAKE_INSTALL_DATADIR}/neroli)
install(DIRECTORY examples DESTINATION ${CMAKE_INSTALL_DATADIR}/neroli)
install(DIRECTORY docs DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES README.md CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR})
# The notices that the linked libraries' licenses require (docs/third-party.md).
foreach(package libcli11-dev libcsv-dev libfmt-dev libhwy-dev libicu-dev libisal-dev
                libjs-chart.js libprotobuf-dev libspdlog-dev libssl-dev libtomlplusplus-dev
                libxxhash-dev libzstd-dev nlohmann-json3-dev)
  install(FILES /usr/share/doc/${package}/copyright DESTINATION ${CMAKE_INSTALL_DOCDIR}/licenses
          RENAME ${package})
endforeach()
install(FILES /usr/share/common-licenses/Apache-2.0 /usr/share/common-licenses/LGPL-2.1
        DESTINATION ${CMAKE_INSTALL_DOCDIR}/licenses)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The neroli developers <neroli@example.invalid>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Distributed solver for sliding-block and parking puzzles")
set(CPACK_PACKAGE_DESCRIPTION
    "Finds a puzzle's optimal solution, position count and depth histogram,\non one machine or a cluster.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION math)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, fonts-dejavu-core, libhpdf-2.3.0, procps")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS openssh-client)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/postinst
                                       ${PROJECT_SOURCE_DIR}/packaging/prerm)
include(CPack)
