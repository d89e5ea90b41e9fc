find_package(GTest REQUIRED)

# What most of a layer's tests include.
set(protocol_headers <protocol/view.h>)
set(image_headers <image/image.h>)
set(agent_headers <agent/context.h>)

# One test program for each layer, from the directory of the same name.
foreach(layer base protocol link net image rank scheduler agent cli)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${layer}/*.cpp)
  if(sources)
    add_executable(${layer}_test ${sources})
    target_include_directories(${layer}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${layer}_test PRIVATE ferry_${layer} GTest::gmock GTest::gtest_main)
    ferry_precompile(${layer}_test <gmock/gmock.h> <gtest/gtest.h> ${${layer}_headers})
    target_compile_options(${layer}_test PRIVATE -O1)  # they compile for far longer than they run
    ferry_compile_in_batches(${layer}_test)
    # In shards, which ctest runs side by side.
    foreach(shard RANGE 3)
      add_test(NAME ${layer}_${shard} COMMAND ${layer}_test)
      set_tests_properties(${layer}_${shard} PROPERTIES
        ENVIRONMENT "GTEST_TOTAL_SHARDS=4;GTEST_SHARD_INDEX=${shard}")
    endforeach()
  endif()
endforeach()

if(NOT FERRY_SANITIZE)
  add_library(stepped_clock MODULE image/stepped_clock.c)
  set_target_properties(stepped_clock PROPERTIES C_VISIBILITY_PRESET default)
  add_test(NAME image_with_stepped_clock COMMAND image_test --gtest_filter=Locks.*)
  set_tests_properties(image_with_stepped_clock PROPERTIES
    ENVIRONMENT LD_PRELOAD=$<TARGET_FILE:stepped_clock>)
endif()

# So that installed_file() finds ferry's parts from a test program too.
file(CREATE_LINK ../lib ${CMAKE_BINARY_DIR}/tests/lib SYMBOLIC)
