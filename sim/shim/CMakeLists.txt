ras_add_library(ras_shim ras_base)

# The preloaded library. FaultControl finds it at ../lib/ras relative to the running program.
add_library(ras_shim_preload MODULE preload/clock_hooks.cpp preload/disk_hooks.cpp
                                    preload/node_faults.cpp partial_write.cpp undo_log.cpp)
set_target_properties(ras_shim_preload PROPERTIES LIBRARY_OUTPUT_DIRECTORY
                                                  ${CMAKE_BINARY_DIR}/lib/ras)
target_compile_options(ras_shim_preload PRIVATE ${RAS_WERROR} -U_FORTIFY_SOURCE)
# A sanitizer's own runtime calls the clock hooks, which must not re-enter it.
set_source_files_properties(preload/clock_hooks.cpp PROPERTIES COMPILE_OPTIONS -fno-sanitize=all)
add_dependencies(ras_shim ras_shim_preload)
install(TARGETS ras_shim_preload LIBRARY DESTINATION lib/ras COMPONENT ras-sim)

# The tests' clock. Its library is preloaded into Python too, so it has no sanitizer's runtime.
add_library(ras_stall_free_clock MODULE stall_free_clock/reading_hooks.cpp
                                        stall_free_clock/waiting_hooks.cpp)
set_target_properties(ras_stall_free_clock PROPERTIES LIBRARY_OUTPUT_DIRECTORY
                                                      ${CMAKE_BINARY_DIR}/lib/ras)
target_compile_options(ras_stall_free_clock PRIVATE ${RAS_WERROR} -U_FORTIFY_SOURCE
                                                    -fno-sanitize=all)
target_link_options(ras_stall_free_clock PRIVATE -fno-sanitize=all)
ras_add_tool(stall-free-clock stall_free_clock/main.cpp ras_base)
add_dependencies(ras_shim ras_stall_free_clock stall-free-clock)
