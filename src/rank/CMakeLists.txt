ferry_library(rank USES ferry_protocol ferry_link ${CMAKE_DL_LIBS} EXCEPT "^mpi/((open_mpi_4|preloads)/|unwinding)")
find_package(PkgConfig REQUIRED)
pkg_check_modules(PMIX REQUIRED pmix)  # for its headers alone
target_include_directories(ferry_rank SYSTEM PRIVATE ${PMIX_INCLUDE_DIRS})

if(FERRY_SANITIZE)
  return()
endif()

# A module lives in other people's programs: it brings its own C++ runtime, shows only the C
# functions in exports.map, and is never unloaded, since its threads outlive MPI_Finalize.
function(ferry_module name)
  set(exports ${PROJECT_SOURCE_DIR}/src/rank/exports.map)
  add_library(lib${name} MODULE ${ARGN})
  target_link_options(lib${name} PRIVATE -static-libstdc++ -static-libgcc
    LINKER:--version-script=${exports},--gc-sections,--as-needed,-z,nodelete,-z,defs
    LINKER:--hash-style=gnu)
  set_target_properties(lib${name} PROPERTIES OUTPUT_NAME ${name} LINKER_LANGUAGE CXX
    LIBRARY_OUTPUT_DIRECTORY ${FERRY_LIB_DIR} LINK_DEPENDS ${exports})
endfunction()

# A message passes through a dozen short files, which are therefore optimised as one. The channels
# are compiled once more for that, so that the other users of the protocol link as fast as before.
file(GLOB channel_sources CONFIGURE_DEPENDS ../protocol/channel/*.cpp)
include(CheckIPOSupported)
check_ipo_supported(RESULT CMAKE_INTERPROCEDURAL_OPTIMIZATION OUTPUT why_not LANGUAGES CXX)
set_target_properties(ferry_rank ferry_link PROPERTIES
  INTERPROCEDURAL_OPTIMIZATION ${CMAKE_INTERPROCEDURAL_OPTIMIZATION})

file(GLOB guest_sources CONFIGURE_DEPENDS ../image/guest/*.cpp ../image/loader_hook/*.cpp
  ../image/unwrapped/*.cpp)
# The C library's headers say that a path is never null, but programs pass null all the same.
# A cancelled thread, or the program's exception, is unwound through these functions by the system's
# unwinder, with which this library's private one cannot work. So they have no clean-ups for that.
set_source_files_properties(${guest_sources} PROPERTIES
  COMPILE_OPTIONS "-fno-delete-null-pointer-checks;-fno-exceptions")
set_source_files_properties(mpi/unwinding.cpp PROPERTIES COMPILE_OPTIONS "-fno-exceptions;-fno-lto")
ferry_module(ferry export.h mpi/unwinding.cpp ${guest_sources} ${channel_sources})
# At link time GCC 12 sees overflows in fmt and string_view that are not there.
target_link_options(libferry PRIVATE
  "$<$<CXX_COMPILER_ID:GNU>:-Wno-stringop-overflow;-Wno-stringop-overread>")
# See mpi/unwinding.cpp.
target_link_options(libferry PRIVATE
  LINKER:--wrap=__gxx_personality_v0,--wrap=__gcc_personality_v0,--wrap=_Unwind_Resume)
target_link_libraries(libferry PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,ferry_rank>)
# libfabric loads the files that end in -fi.so.
add_custom_command(TARGET libferry POST_BUILD
  COMMAND ${CMAKE_COMMAND} -E create_symlink libferry.so ${FERRY_LIB_DIR}/libferry-fi.so)

find_library(ZYDIS Zydis REQUIRED)
file(GLOB cpuid_sources CONFIGURE_DEPENDS ../image/cpuid/*.cpp)
ferry_module(ferry-cpuid ${cpuid_sources} ../base/restart.cpp)
target_include_directories(libferry-cpuid PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(libferry-cpuid PRIVATE ${ZYDIS} ${CMAKE_DL_LIBS})

add_subdirectory(mpi/open_mpi_4)
add_subdirectory(mpi/preloads)

# No function stands out on a message's path, and the calls between them are a good part of it.
set(with_gcc --param=max-inline-insns-auto=100 --param=early-inlining-insns=40)
foreach(target libferry libferry-open-mpi-4 ferry_rank ferry_link)
  if(TARGET ${target})
    target_compile_options(${target} PRIVATE -fno-plt
      $<$<CONFIG:RelWithDebInfo>:-O3> "$<$<CXX_COMPILER_ID:GNU>:${with_gcc}>")
  endif()
endforeach()
