find_package(MPI REQUIRED COMPONENTS C)

file(GLOB sources CONFIGURE_DEPENDS interpreter/*.c)
add_executable(differential_interpreter ${sources})
target_compile_definitions(differential_interpreter PRIVATE _GNU_SOURCE)
target_link_libraries(differential_interpreter PRIVATE MPI::MPI_C Threads::Threads m)
set_target_properties(differential_interpreter PROPERTIES OUTPUT_NAME interpreter)

add_library(differential_plugin MODULE plugin.c)
set_target_properties(differential_plugin PROPERTIES OUTPUT_NAME plugin PREFIX "")

add_library(stress_ng_one_process MODULE one_process.c)
target_compile_definitions(stress_ng_one_process PRIVATE _GNU_SOURCE)
target_link_libraries(stress_ng_one_process PRIVATE MPI::MPI_C)
set_target_properties(stress_ng_one_process PROPERTIES OUTPUT_NAME one_process PREFIX "")
