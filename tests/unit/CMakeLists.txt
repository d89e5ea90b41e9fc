find_package(GTest REQUIRED)

# One test program for each layer, from the directory of the same name.
foreach(layer base protocol link net image rank agent cli)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${layer}/*.cpp)
  if(sources)
    add_executable(${layer}_test ${sources})
    target_include_directories(${layer}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${layer}_test PRIVATE ferry_${layer} GTest::gmock GTest::gtest_main)
    ferry_precompile(${layer}_test <gmock/gmock.h> <gtest/gtest.h>)
    add_test(NAME ${layer} COMMAND ${layer}_test)
  endif()
endforeach()

# So that installed_file() finds ferry's parts from a test program too.
file(CREATE_LINK ../lib ${CMAKE_BINARY_DIR}/tests/lib SYMBOLIC)
