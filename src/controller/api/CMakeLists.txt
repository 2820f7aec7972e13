find_library(RAS_PROMETHEUS_LIBRARY prometheus-cpp-core REQUIRED)
ras_add_library(ras_api ras_accounts ras_arming ras_config ras_controller ras_csv ras_history
                PkgConfig::httplib OpenSSL::SSL ${RAS_PROMETHEUS_LIBRARY})

find_file(RAS_CHART_FILE chart.min.js PATHS /usr/share/javascript/chart.js REQUIRED
          DOC "Chart.js 3, which the console embeds")
file(GLOB_RECURSE console_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/console/*)
set(embed_script ${PROJECT_SOURCE_DIR}/cmake/embed_files.cmake)
set(embedded_source ${CMAKE_CURRENT_BINARY_DIR}/embedded_files.cpp)
add_custom_command(
  OUTPUT ${embedded_source}
  COMMAND ${CMAKE_COMMAND} -DSOURCE_DIRECTORY=${PROJECT_SOURCE_DIR} -DOUTPUT=${embedded_source}
          -DCHART_FILE=${RAS_CHART_FILE} -P ${embed_script}
  DEPENDS ${embed_script} ${PROJECT_SOURCE_DIR}/docs/openapi.yaml
          ${PROJECT_SOURCE_DIR}/docs/alarms.md ${console_files} ${RAS_CHART_FILE})
target_sources(ras_api PRIVATE ${embedded_source})
