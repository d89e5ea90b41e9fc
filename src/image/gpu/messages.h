// What an agent asks of ferry-gpu, the program that calls NVIDIA's libraries for it.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"

namespace ferry::image::gpu {

struct Context {
  std::int32_t pid = 0;
  std::uint64_t bytes = 0;
};

struct Device {
  std::string uuid;  // as nvidia-smi prints it
  std::string name;
  std::uint64_t total_bytes = 0;
  std::uint64_t free_bytes = 0;
  bool has_mig = false;
  std::vector<Context> contexts;
  std::uint64_t least_free_bytes = 0;  // in the agent's lists since the GPU last had no context
  std::string fault;                   // if it does not answer; the rest is then unknown
};

struct Survey {
  std::string driver_version;
  std::vector<Device> devices;  // by their numbers
};

struct UuidPair {
  std::string at_source;
  std::string at_destination;
};

enum class Call : std::uint8_t {
  survey,      // asks only the management library, and so makes no context on any GPU
  start,       // initializes CUDA, which may take seconds
  lock,        // waits for the process's kernels, and makes its CUDA calls wait
  checkpoint,  // puts its device memory into its host memory, and releases its GPUs
  resume,      // restores and unlocks the process, as far as its state needs that
};

struct Request {
  Call call = Call::survey;
  std::int32_t pid = 0;
  std::vector<UuidPair> pairs;      // for a restore onto other GPUs
  std::int32_t drivers_thread = 0;  // for a checkpoint
};

struct Answer {
  std::string error;  // empty after a success
  bool is_unsupported = false;
  Survey survey;
};

}  // namespace ferry::image::gpu
