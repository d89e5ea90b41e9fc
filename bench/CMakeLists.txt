find_package(MPI REQUIRED COMPONENTS C)

add_executable(micro micro.c)
target_link_libraries(micro PRIVATE MPI::MPI_C)

set(traffic ${PROJECT_SOURCE_DIR}/examples/traffic)
add_executable(traffic-digest scale/cluster/digest.c ${traffic}/options.c ${traffic}/job.c)
target_include_directories(traffic-digest PRIVATE ${traffic})
target_compile_definitions(traffic-digest PRIVATE _GNU_SOURCE)
target_link_libraries(traffic-digest PRIVATE MPI::MPI_C)

add_executable(every-pair every_pair.c)
target_link_libraries(every-pair PRIVATE MPI::MPI_C)
