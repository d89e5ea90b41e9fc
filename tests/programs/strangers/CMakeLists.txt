# Programs on an MPI that ferry cannot carry.
find_library(UCX_ONLY_MPICH NAMES libmpich.so.12)
if(UCX_ONLY_MPICH)
  add_executable(on_debians_mpich greeter.c)
  target_link_libraries(on_debians_mpich PRIVATE ${UCX_ONLY_MPICH})
endif()

add_library(lonely_mpi SHARED lonely_mpi.c)
add_executable(on_lonely_mpi greeter.c)
target_link_libraries(on_lonely_mpi PRIVATE lonely_mpi)
add_executable(on_static_mpi greeter.c lonely_mpi.c)

add_executable(static_wrapper static_wrapper.c)
target_link_options(static_wrapper PRIVATE -static)
