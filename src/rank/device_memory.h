// Tells a GPU's memory from the host's, for the buffers of MPI calls. An MPI that is built for CUDA
// has loaded the driver by the end of MPI_Init, and a program may do so later. Without the driver,
// each test costs two branches.
#pragma once

#include <dlfcn.h>

#include <array>

#include "image/guest/search_path.h"

namespace ferry::rank {

struct CudaCalls {
  int (*get_attributes)(unsigned count, const int* names, void** values, const void* address);
  int (*copy)(void* to, const void* from, std::size_t bytes);
  int (*await_stream)(void* stream);
};

// Each library of ferry's has its own.
inline constinit CudaCalls cuda{};

// False if nobody has loaded the driver.
inline bool find_cuda() {
  void* const driver = dlopen("libcuda.so.1", RTLD_NOW | RTLD_NOLOAD);
  if (driver == nullptr) return false;
  const auto find = [driver]<class Call>(Call& call, const char* name) {
    call = reinterpret_cast<Call>(dlsym(driver, name));
  };
  find(cuda.copy, "cuMemcpy");
  find(cuda.await_stream, "cuStreamSynchronize");
  find(cuda.get_attributes, "cuPointerGetAttributes");
  return true;
}

// The CPU can use managed memory, so that counts as the host's.
inline bool is_on_device(const void* address) {
  if (cuda.get_attributes == nullptr) [[likely]]
    return false;
  constexpr std::array<int, 2> memory_type_and_is_managed{2, 8};
  constexpr unsigned device_type = 2;
  unsigned type = 0;
  unsigned is_managed = 0;
  std::array<void*, 2> values{&type, &is_managed};
  return cuda.get_attributes(2, memory_type_and_is_managed.data(), values.data(), address) == 0 &&
         type == device_type && is_managed == 0;
}

// The rest is only in libferry.so.

// After MPI_Init. From then on, the CPU's touch of device memory ends the rank with an explanation.
void watch_for_device_pointers();

// Call this before is_on_device().
void look_at_new_libraries();
inline void look_for_late_driver() {
  if (image::has_new_load.load(std::memory_order_relaxed)) [[unlikely]]
    look_at_new_libraries();
}

// These two stop the job after a failure.
void copy_with_cuda(void* to, const void* from, std::size_t bytes);
[[noreturn]] void refuse_device_pointer(const char* where);

inline void require_host_memory(const void* address, const char* where) {
  look_for_late_driver();
  if (is_on_device(address)) refuse_device_pointer(where);
}

}  // namespace ferry::rank
