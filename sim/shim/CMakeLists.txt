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
