# One library for each CMakeLists.txt.
include(${CMAKE_CURRENT_LIST_DIR}/unified_sources.cmake)

find_program(RAS_CCACHE ccache)
if(RAS_CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${RAS_CCACHE})
endif()

add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers
                    -ffunction-sections -fdata-sections -fstack-protector-strong)
# g++ takes the source files that a translation unit includes for headers.
add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-subobject-linkage>)
add_compile_definitions(MSGPACK_NO_BOOST RAS_VERSION="${PROJECT_VERSION}")
add_link_options(-Wl,--gc-sections -Wl,--as-needed -Wl,-z,now -Wl,-z,relro)
include_directories(${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
if(RAS_SANITIZERS)
  add_compile_options(-fsanitize=${RAS_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${RAS_SANITIZERS})
  # clang 19 reports the deprecated calls inside libstdc++ 12's stable_sort.
  add_compile_options(-Wno-deprecated-declarations)
else()
  # Sanitizer instrumentation makes g++ 12 report false warnings inside the standard library.
  set(RAS_WERROR -Werror)
endif()

# Every library waits for this check, so an include that breaks src/layers.txt fails any build.
file(GLOB_RECURSE layered_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*.[ch]pp)
add_custom_command(
  OUTPUT layers_checked
  COMMAND ${CMAKE_COMMAND} -DSOURCE_DIRECTORY=${PROJECT_SOURCE_DIR}/src
          -P ${CMAKE_CURRENT_LIST_DIR}/check_layers.cmake
  COMMAND ${CMAKE_COMMAND} -E touch layers_checked
  DEPENDS ${CMAKE_CURRENT_LIST_DIR}/check_layers.cmake ${PROJECT_SOURCE_DIR}/src/layers.txt
          ${layered_files}
  COMMENT "Checking the includes against src/layers.txt")
add_custom_target(check_layers DEPENDS layers_checked)

function(ras_add_subdirectories parent)
  file(GLOB list_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list_file ${list_files})
    get_filename_component(directory ${list_file} DIRECTORY)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# ras_add_library(NAME [DEPENDENCY...])
function(ras_add_library name)
  ras_unify_sources(sources .)
  add_library(${name} STATIC ${sources})
  target_compile_options(${name} PRIVATE ${RAS_WERROR})
  target_link_libraries(${name} PUBLIC ${ARGN})
  add_dependencies(${name} check_layers)
endfunction()

# ras_add_sources(NAME SUBDIRECTORY...): adds the files of these subdirectories to the library.
function(ras_add_sources name)
  foreach(subdirectory ${ARGN})
    ras_unify_sources(sources ${subdirectory})
    target_sources(${name} PRIVATE ${sources})
  endforeach()
endfunction()

# ras_add_tool(NAME MAIN_FILE [DEPENDENCY...]): a program that is not installed.
function(ras_add_tool name main_file)
  add_executable(${name} ${main_file})
  target_compile_options(${name} PRIVATE ${RAS_WERROR})
  target_link_libraries(${name} PRIVATE ${ARGN})
endfunction()

# ras_add_program(NAME MAIN_FILE [DEPENDENCY...])
function(ras_add_program name main_file)
  ras_add_tool(${name} ${main_file} ${ARGN})
  install(TARGETS ${name} COMPONENT ${name})
endfunction()

# ras_add_test(NAME [DEPENDENCY...]): one GoogleTest program from the directory's files.
function(ras_add_test name)
  ras_unify_sources(sources .)
  add_executable(${name} ${sources})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/test-bin)
  target_link_libraries(${name} PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST)
endfunction()
