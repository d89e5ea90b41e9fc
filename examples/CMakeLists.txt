# Plain MPI programs that know nothing of ferry.
enable_language(Fortran)
find_package(MPI REQUIRED COMPONENTS C Fortran)
find_package(PkgConfig REQUIRED)
pkg_check_modules(NetCDF REQUIRED netcdf-fortran)
pkg_get_variable(NetCDF_MODULE_DIR netcdf-fortran includedir)

file(GLOB traffic_sources CONFIGURE_DEPENDS traffic/*.c)
add_executable(traffic ${traffic_sources})
target_compile_definitions(traffic PRIVATE _GNU_SOURCE)
target_compile_options(traffic PRIVATE -O3 -fno-strict-aliasing)
target_link_libraries(traffic PRIVATE MPI::MPI_C m)

file(GLOB ocean_sources CONFIGURE_DEPENDS ocean/*.f90)
add_executable(ocean ${ocean_sources})
target_compile_options(ocean PRIVATE -O3 -std=f2018 -Wall
  -fwrapv                 # for the digest
  -nostdinc               # hides glibc's vector sines, whose last bits depend on a tile's width
  -I${NetCDF_MODULE_DIR}) # as an option, because CMake drops /usr/include from include paths
target_link_libraries(ocean PRIVATE MPI::MPI_Fortran ${NetCDF_LINK_LIBRARIES})
set_target_properties(ocean PROPERTIES Fortran_MODULE_DIRECTORY ocean-modules)
