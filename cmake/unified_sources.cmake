# Most of a file's compile and lint time goes to its headers, so the files of a directory share a
# few translation units. Their file-local names must therefore be unique within the directory.
set(RAS_FILES_PER_UNIT 8 CACHE STRING "Mean number of source files in a translation unit")

# ras_unify_sources(OUTPUT_VARIABLE DIRECTORY): the translation units of the directory's files.
# A file named main.cpp or *_main.cpp belongs to a program, and is left out.
function(ras_unify_sources output_variable directory)
  cmake_path(ABSOLUTE_PATH directory NORMALIZE)
  file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR} ${directory}/*.cpp)
  list(FILTER sources EXCLUDE REGEX "[/_]main\\.cpp$")
  list(LENGTH sources file_count)
  math(EXPR unit_count "(${file_count} + ${RAS_FILES_PER_UNIT} - 1) / ${RAS_FILES_PER_UNIT}")
  file(RELATIVE_PATH relative_directory ${PROJECT_SOURCE_DIR} ${directory})
  set(unit_indices)
  foreach(source ${sources})
    # A hash keeps the other files in their units when one is added.
    string(MD5 digest ${source})
    string(SUBSTRING ${digest} 0 6 digest)
    math(EXPR index "0x${digest} % ${unit_count}")
    list(APPEND unit_indices ${index})
    string(APPEND unit_text_${index} "#include \"${source}\"  // NOLINT(bugprone-suspicious-include)\n")
  endforeach()
  list(REMOVE_DUPLICATES unit_indices)
  set(units)
  foreach(index ${unit_indices})
    # clang's static analyzer examines included source files only under this name.
    cmake_path(SET unit NORMALIZE
               ${PROJECT_BINARY_DIR}/unified/${relative_directory}/UnifiedSource${index}.cpp)
    file(CONFIGURE OUTPUT ${unit} CONTENT "${unit_text_${index}}")
    list(APPEND units ${unit})
  endforeach()
  set(${output_variable} ${units} PARENT_SCOPE)
endfunction()
