# add_layer_test(NAME FILE HEADER EXPECTED_MESSAGE): checks a tree in which FILE includes HEADER.
function(add_layer_test name file header expected_message)
  set(tree ${CMAKE_CURRENT_BINARY_DIR}/${name})
  file(WRITE ${tree}/layers.txt "low  # A comment\nhigh\n")
  file(WRITE ${tree}/${file} "#include \"${header}\"\n")
  add_test(NAME Layers.${name} COMMAND ${CMAKE_COMMAND} -DSOURCE_DIRECTORY=${tree} -P
                                       ${PROJECT_SOURCE_DIR}/cmake/check_layers.cmake)
  set_tests_properties(Layers.${name} PROPERTIES PASS_REGULAR_EXPRESSION ${expected_message})
endfunction()

add_layer_test(IncludeOfALaterLayerFails low/a.cpp high/b.hpp "is in a later layer")
add_layer_test(IncludeOfAnUnlistedDirectoryFails high/a.hpp other/b.hpp "whose directory is not")
add_layer_test(FileInAnUnlistedDirectoryFails other/a.cpp low/b.hpp "its directory is not")
