# The plug-in for Open MPI 4, built against the internal headers of the installation that pkg-config
# finds. Debian ships them; a site's own build needs --with-devel-headers.
pkg_check_modules(OPEN_MPI IMPORTED_TARGET ompi-c>=4 ompi-c<5)
find_path(OPEN_MPI_INTERNALS ompi_config.h HINTS ${OPEN_MPI_INCLUDE_DIRS} PATH_SUFFIXES openmpi)
if(NOT OPEN_MPI_FOUND OR NOT OPEN_MPI_INTERNALS)
  message(WARNING "No Open MPI 4 with its internal headers: its programs will be refused.")
  return()
endif()

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.h)
ferry_module(ferry-open-mpi-4 ${sources})
find_library(OPEN_PAL open-pal HINTS ${OPEN_MPI_LIBRARY_DIRS} REQUIRED)
target_link_libraries(libferry-open-mpi-4 PRIVATE ferry_base PkgConfig::OPEN_MPI ${OPEN_PAL})
# Open MPI's inline lists swap two words at once.
target_compile_options(libferry-open-mpi-4 PRIVATE $<$<STREQUAL:${CMAKE_SYSTEM_PROCESSOR},x86_64>:-mcx16>)
target_include_directories(libferry-open-mpi-4 SYSTEM PRIVATE ${OPEN_MPI_INTERNALS})
target_compile_definitions(libferry-open-mpi-4 PRIVATE OMPI_SKIP_MPICXX)
