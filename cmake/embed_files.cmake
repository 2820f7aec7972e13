# Script mode: writes OUTPUT, the definition of get_embedded_files, from the tree at SOURCE_DIRECTORY.
function(embed_file url_path source_path)
  file(READ ${source_path} digits HEX)
  string(LENGTH "${digits}" digit_count)
  math(EXPR size "${digit_count} / 2")
  string(REGEX REPLACE "(..)" "\\\\x\\1" literal "${digits}")
  set(elements "${elements}    {\"${url_path}\", {\"${literal}\", ${size}}},\n" PARENT_SCOPE)
endfunction()

embed_file(/api/v1/openapi.yaml ${SOURCE_DIRECTORY}/docs/openapi.yaml)
embed_file(/alarms.md ${SOURCE_DIRECTORY}/docs/alarms.md)
embed_file(/chart.js ${CHART_FILE})
file(GLOB_RECURSE names RELATIVE ${SOURCE_DIRECTORY}/console ${SOURCE_DIRECTORY}/console/*)
list(FILTER names INCLUDE REGEX "\\.(html|css|js|svg|png)$")
foreach(name ${names})
  embed_file(/${name} ${SOURCE_DIRECTORY}/console/${name})
endforeach()

file(WRITE ${OUTPUT} "#include \"controller/api/embedded_files.hpp\"

std::span<const ras::api::EmbeddedFile> ras::api::get_embedded_files() {
  static constexpr EmbeddedFile files[] = {
${elements}  };
  return files;
}
")
