ras_add_library(ras_cli ras_multihost ras_runner)
ras_add_program(ras-sim main.cpp ras_cli CLI11::CLI11)
add_dependencies(ras-sim ras-controller ras-detector ras-substation)

# The demo's scenarios have the same path relative to the program in both trees.
foreach(name rated small)
  set(scenario ${PROJECT_SOURCE_DIR}/scenarios/${name}.toml)
  configure_file(${scenario} ${CMAKE_BINARY_DIR}/share/ras/scenarios/${name}.toml COPYONLY)
endforeach()
install(DIRECTORY ${PROJECT_SOURCE_DIR}/scenarios DESTINATION share/ras COMPONENT ras-sim)
