ferry_library(rank USES ferry_protocol ferry_link ferry_image ${CMAKE_DL_LIBS})

if(FERRY_SANITIZE)
  return()
endif()

# libferry.so lives in other people's programs: it brings its own C++ runtime, shows only the C
# functions in exports.map, and is never unloaded, since its threads outlive MPI_Finalize.
set(exports ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
add_library(libferry MODULE export.h)
target_link_libraries(libferry PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,ferry_rank>)
target_link_options(libferry PRIVATE -static-libstdc++ -static-libgcc
  LINKER:--version-script=${exports},--gc-sections,--as-needed,-z,nodelete)
set_target_properties(libferry PROPERTIES OUTPUT_NAME ferry LINKER_LANGUAGE CXX
  LIBRARY_OUTPUT_DIRECTORY ${FERRY_LIB_DIR} LINK_DEPENDS ${exports})

# libfabric loads the files that end in -fi.so.
add_custom_command(TARGET libferry POST_BUILD
  COMMAND ${CMAKE_COMMAND} -E create_symlink libferry.so ${FERRY_LIB_DIR}/libferry-fi.so)
