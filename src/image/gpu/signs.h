// What a process's threads, descriptors and mappings show of its use of NVIDIA's driver.
#pragma once

#include <optional>

#include "image/descriptors/descriptor.h"
#include "image/trace/smaps.h"

namespace ferry::image::gpu {

inline bool is_device(std::string_view path) {
  return path.starts_with("/dev/nvidia");
}

// The thread that carries out a checkpoint and a restore. It exists once CUDA is initialized.
std::optional<int> find_drivers_thread(int pid);

// As the process has started with it.
std::optional<std::string> variable_of(int pid, std::string_view name);

inline std::optional<std::string> visible_devices_of(int pid) {
  return variable_of(pid, "CUDA_VISIBLE_DEVICES");
}

// Both refuse, by its name, what the driver cannot save. The first returns the type of the socket
// if it is the driver's listener, which outlasts a checkpoint.
Result<std::optional<std::int32_t>> examine_socket(const FdInfo& seen);
Result<> examine_mapping(const SmapsEntry& entry);

// The old name has the old pid namespace in it, and may be taken here.
Result<Fd> make_drivers_listener(int type);

// Never 0.
std::uint64_t digest_of_device_mappings(std::span<const int> pids);

}  // namespace ferry::image::gpu
