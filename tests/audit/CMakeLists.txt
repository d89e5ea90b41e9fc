find_package(MPI REQUIRED COMPONENTS C)

file(GLOB sources CONFIGURE_DEPENDS diarist/*.c)
add_executable(diarist ${sources})
target_compile_definitions(diarist PRIVATE _GNU_SOURCE)
target_link_libraries(diarist PRIVATE MPI::MPI_C Threads::Threads)
set_target_properties(diarist PROPERTIES RUNTIME_OUTPUT_DIRECTORY bin)
