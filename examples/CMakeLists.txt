# Plain MPI programs that know nothing of ferry.
find_package(MPI REQUIRED COMPONENTS C)

file(GLOB traffic_sources CONFIGURE_DEPENDS traffic/*.c)
add_executable(traffic ${traffic_sources})
target_compile_definitions(traffic PRIVATE _GNU_SOURCE)
target_compile_options(traffic PRIVATE -O3 -fno-strict-aliasing)
target_link_libraries(traffic PRIVATE MPI::MPI_C m)
