cmake_minimum_required(VERSION 3.25)
project(ferry VERSION 0.1.0 LANGUAGES C CXX ASM)

option(FERRY_BUILD_EXAMPLES "Build the examples and the benchmarks" ON)
option(FERRY_BUILD_TESTS "Build the tests" ON)
set(FERRY_SANITIZE "" CACHE STRING "Sanitizers, as -fsanitize takes them")

include(cmake/Settings.cmake)
include(cmake/Folders.cmake)

# From the bottom layer up. A layer includes only from those before it.
foreach(layer base protocol link net image rank agent cli)
  add_subdirectory(src/${layer})
endforeach()

if(NOT FERRY_SANITIZE)
  add_subdirectory(packaging)
endif()
if(FERRY_BUILD_EXAMPLES AND NOT FERRY_SANITIZE)
  add_subdirectory(examples)
  add_subdirectory(bench)
endif()
if(FERRY_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
