find_package(MPI REQUIRED COMPONENTS C)

add_executable(micro micro.c)
target_link_libraries(micro PRIVATE MPI::MPI_C)
