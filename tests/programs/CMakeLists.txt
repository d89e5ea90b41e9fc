# Each C file in a folder here is one plain MPI program: GROUP/NAME.c becomes
# build/tests/programs/GROUP/NAME. A folder with a CMakeLists.txt of its own builds itself.
find_package(MPI REQUIRED COMPONENTS C)
find_package(OpenMP REQUIRED COMPONENTS C)

file(GLOB groups CONFIGURE_DEPENDS LIST_DIRECTORIES true RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *)
foreach(group ${groups})
  if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/${group}/CMakeLists.txt)
    add_subdirectory(${group})
    continue()
  endif()
  file(GLOB sources CONFIGURE_DEPENDS ${group}/*.c)
  foreach(source ${sources})
    get_filename_component(name ${source} NAME_WE)
    add_executable(${group}_${name} ${source})
    target_compile_definitions(${group}_${name} PRIVATE _GNU_SOURCE)
    target_link_libraries(${group}_${name} PRIVATE MPI::MPI_C Threads::Threads m)
    if(name MATCHES openmp)
      target_link_libraries(${group}_${name} PRIVATE OpenMP::OpenMP_C)
    endif()
    set_target_properties(${group}_${name} PROPERTIES
      OUTPUT_NAME ${name} RUNTIME_OUTPUT_DIRECTORY ${group})
  endforeach()
endforeach()
