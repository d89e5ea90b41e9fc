find_library(ZSTD zstd REQUIRED)
find_library(XXHASH xxhash REQUIRED)
find_library(SECCOMP seccomp REQUIRED)
ferry_library(image USES ferry_base ${ZSTD} ${XXHASH} ${SECCOMP} EXCEPT "^(keeper|privileged|guest|loader_hook|unwrapped|cpuid|scanner|gpu_helper)/"
  PRECOMPILE <image/image.h>)
ferry_compile_in_batches(ferry_image descriptors/socket_state.cpp memory/compression_choice.cpp)

# The scanner is bare machine code, which replay/scan.cpp includes and writes into a process.
set(scanner_script ${CMAKE_CURRENT_SOURCE_DIR}/scanner/scanner.ld)
add_executable(ferry-scanner scanner/main.cpp)
target_include_directories(ferry-scanner PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(ferry-scanner PRIVATE -O3 -fno-stack-protector -fno-exceptions -fno-jump-tables
  -fno-asynchronous-unwind-tables -U_FORTIFY_SOURCE -U_GLIBCXX_ASSERTIONS)
target_link_options(ferry-scanner PRIVATE -nostdlib -static -no-pie LINKER:--build-id=none,-T,${scanner_script})
set_target_properties(ferry-scanner PROPERTIES LINK_DEPENDS ${scanner_script})
set(scanner_file ${CMAKE_CURRENT_BINARY_DIR}/ferry-scanner)
set_source_files_properties(replay/scan.cpp PROPERTIES OBJECT_DEPENDS ${scanner_file}
  COMPILE_DEFINITIONS FERRY_SCANNER_FILE="${scanner_file}")
add_dependencies(ferry_image ferry-scanner)

# One runs beside every rank, so it is small and static. It is never sanitized: a sanitizer's own
# threads would stop it from entering a user namespace.
file(GLOB keeper_sources CONFIGURE_DEPENDS keeper/*.cpp)
add_executable(ferry-keeper ${keeper_sources} ../base/check.cpp ../base/fd.cpp ../base/directories.cpp
  ../base/log.cpp ../base/packet.cpp)
ferry_precompile(ferry-keeper)
target_include_directories(ferry-keeper PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(ferry-keeper PRIVATE ferry_fmt)
target_link_options(ferry-keeper PRIVATE -static-libstdc++ -static-libgcc -Wl,--gc-sections,--as-needed)
set_target_properties(ferry-keeper PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${FERRY_LIB_DIR})
add_dependencies(ferry_image ferry-keeper)

# An administrator may copy this one and give it capabilities. The build and the packages give it none.
add_executable(ferry-privileged-keeper privileged/main.cpp privileged/broker.cpp privileged/site_rules.cpp
  keeper/namespaces.cpp ../base/check.cpp ../base/fd.cpp ../base/log.cpp)
target_include_directories(ferry-privileged-keeper PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(ferry-privileged-keeper PRIVATE ferry_fmt)
target_link_options(ferry-privileged-keeper PRIVATE -static-libstdc++ -static-libgcc -Wl,--gc-sections,--as-needed)
set_target_properties(ferry-privileged-keeper PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${FERRY_LIB_DIR})
add_dependencies(ferry_image ferry-privileged-keeper)

# It loads NVIDIA's libraries when it runs, so the build needs none of them.
add_executable(ferry-gpu gpu_helper/main.cpp gpu_helper/huge_pages.cpp
  ../base/check.cpp ../base/fd.cpp ../base/log.cpp ../base/packet.cpp)
target_include_directories(ferry-gpu PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(ferry-gpu PRIVATE ferry_fmt Threads::Threads ${CMAKE_DL_LIBS})
target_link_options(ferry-gpu PRIVATE -static-libstdc++ -static-libgcc -Wl,--gc-sections,--as-needed)
set_target_properties(ferry-gpu PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${FERRY_LIB_DIR})
add_dependencies(ferry_image ferry-gpu)
