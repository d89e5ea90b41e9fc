add_library(libferry-probe MODULE probe.cpp)
target_link_libraries(libferry-probe PRIVATE ${CMAKE_DL_LIBS})
target_link_options(libferry-probe PRIVATE -static-libstdc++ -static-libgcc LINKER:--as-needed)
set_target_properties(libferry-probe PROPERTIES OUTPUT_NAME ferry-probe LIBRARY_OUTPUT_DIRECTORY ${FERRY_LIB_DIR})

# For $FERRY_MPICH: empty libraries with the names that Debian's MPICH has, and Cray's for each compiler.
set(empty ${CMAKE_CURRENT_BINARY_DIR}/empty.c)
file(CONFIGURE OUTPUT ${empty} CONTENT "")
foreach(name mpich mpi_amd mpi_aocc mpi_cray mpi_gnu mpi_gnu_91 mpi_gnu_103 mpi_gnu_112 mpi_gnu_123 mpi_intel mpi_nvidia)
  add_library(ferry-name-${name} SHARED ${empty})
  target_link_options(ferry-name-${name} PRIVATE -nostdlib LINKER:--as-needed,-z,noseparate-code)
  set_target_properties(ferry-name-${name} PROPERTIES OUTPUT_NAME ${name} SUFFIX .so.12
    LIBRARY_OUTPUT_DIRECTORY ${FERRY_LIB_DIR}/mpich-names)
endforeach()
