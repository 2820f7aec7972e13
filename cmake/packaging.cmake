# What `cmake --install` adds to the programs, and one Debian package for each program.
set(package_source ${PROJECT_SOURCE_DIR}/packaging)
set(package_output ${PROJECT_BINARY_DIR}/packaging)

# ras_describe_package(NAME SUMMARY)
macro(ras_describe_package name summary)
  string(TOUPPER ${name} package_key)
  list(APPEND CPACK_COMPONENTS_ALL ${name})
  set(CPACK_DEBIAN_${package_key}_PACKAGE_NAME ${name})
  set(CPACK_COMPONENT_${package_key}_DESCRIPTION "${summary}")
endmacro()

# ras_package_daemon(NAME SUMMARY CAPABILITIES): adds the unit, the system user and their scripts.
macro(ras_package_daemon daemon_name daemon_summary daemon_capabilities)
  ras_describe_package(${daemon_name} "${daemon_summary}")
  set(daemon ${daemon_name})
  set(summary "${daemon_summary}")
  set(capabilities "${daemon_capabilities}")
  set(daemon_output ${package_output}/${daemon})
  configure_file(${package_source}/daemon.service.in ${daemon_output}/${daemon}.service @ONLY)
  configure_file(${package_source}/sysusers.conf.in ${daemon_output}/${daemon}.conf @ONLY)
  install(FILES ${daemon_output}/${daemon}.service DESTINATION lib/systemd/system COMPONENT ${daemon})
  install(FILES ${daemon_output}/${daemon}.conf DESTINATION lib/sysusers.d COMPONENT ${daemon})
  foreach(script postinst prerm)
    configure_file(${package_source}/${script}.in ${daemon_output}/${script} @ONLY)
    list(APPEND CPACK_DEBIAN_${package_key}_PACKAGE_CONTROL_EXTRA ${daemon_output}/${script})
  endforeach()
  set(CPACK_DEBIAN_${package_key}_PACKAGE_DEPENDS
      "procps, systemd-standalone-sysusers | systemd-sysusers")
endmacro()

ras_package_daemon(ras-controller "Computes and commits arming tables, and serves operators" "")
# GOOSE on Ethernet needs a packet socket, and routable GOOSE the privileged port 102.
set(field_capabilities "CAP_NET_RAW CAP_NET_BIND_SERVICE")
ras_package_daemon(ras-detector "Detects the loss of a monitored element" "${field_capabilities}")
ras_package_daemon(ras-substation "Opens a substation's feeders on an event" "${field_capabilities}")

ras_describe_package(rasctl "The operator's command line, provisioning and the documentation")
# In the repository's layout, so that the manual's relative links work.
install(DIRECTORY docs journal DESTINATION share/doc/rasctl COMPONENT rasctl)
install(FILES README.md CHANGELOG.md DESTINATION share/doc/rasctl COMPONENT rasctl)
install(FILES ${package_source}/prometheus_rules.yaml DESTINATION share/doc/rasctl/packaging
        COMPONENT rasctl)
install(FILES ${package_source}/prometheus_rules.yaml DESTINATION share/ras COMPONENT rasctl)

ras_describe_package(ras-study "Offline studies: imports a grid, and computes its table and its safe import")
install(TARGETS ras-grid ras-arm triple-check COMPONENT ras-study)

ras_describe_package(ras-sim "The test bed: a simulated grid, network and cluster on one host")
set(same_version "(= ${PROJECT_VERSION})")
set(CPACK_DEBIAN_RAS-SIM_PACKAGE_DEPENDS
    "ras-controller ${same_version}, ras-detector ${same_version}, ras-substation ${same_version}")
set(CPACK_DEBIAN_RAS-SIM_PACKAGE_RECOMMENDS rasctl)
set(CPACK_DEBIAN_RASCTL_PACKAGE_RECOMMENDS ras-study)

set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Remedial action scheme for fast load shedding")
set(CPACK_DEBIAN_PACKAGE_MAINTAINER "The ${PROJECT_NAME} project")
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
