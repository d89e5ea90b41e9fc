// Which of its node's GPUs each rank sees, as srun's --gpu-bind says it. The agent is the step's
// one task and has them all, so it does this in Slurm's place.
#pragma once

#include <fmt/ranges.h>

#include "base/result.h"
#include "base/text.h"

namespace ferry {

// In a job's environment, from the command line to the agents.
constexpr const char* gpu_binding_variable = "FERRY_GPU_BIND";

struct GpuBinding {
  std::size_t gpus_per_rank = 0;  // 0: each rank sees all
  std::size_t ranks_per_gpu = 1;
  std::vector<std::size_t> map;  // by the rank's number on its node, if not empty

  static Result<GpuBinding> parse(std::string_view text) {
    if (text.starts_with("verbose,")) text.remove_prefix(sizeof "verbose");
    if (text == "none" || text == "closest") return GpuBinding();
    const std::string_view kind = text.substr(0, text.find(':'));
    std::vector<std::size_t> numbers;
    bool is_valid = true;
    for (const std::string_view word : split(text.substr(kind.size()), ":,")) {
      is_valid &= parse_number<std::uint16_t>(word).has_value();
      numbers.push_back(parse_number<std::uint16_t>(word).value_or(0));
    }
    if (is_valid && kind == "map_gpu" && !numbers.empty()) return GpuBinding{1, 1, numbers};
    is_valid &= numbers.size() == 1 && numbers.front() > 0;
    if (is_valid && kind == "per_task") return GpuBinding{numbers.front()};
    if (is_valid && kind == "single") return GpuBinding{1, numbers.front()};
    return fail("write none, closest, per_task:N, single:N or a map such as map_gpu:0,1");
  }

  // Both are values of CUDA_VISIBLE_DEVICES.
  std::string share_of(std::size_t local_rank, std::string_view of_node) const {
    const std::vector<std::string_view> all = split(of_node, ",");
    if (gpus_per_rank == 0 || all.empty()) return std::string(of_node);
    const std::size_t first =
        map.empty() ? local_rank / ranks_per_gpu * gpus_per_rank : map[local_rank % map.size()];
    std::vector<std::string_view> own(std::min(gpus_per_rank, all.size()));
    for (std::size_t i = 0; i < own.size(); ++i) own[i] = all[(first + i) % all.size()];
    return fmt::to_string(fmt::join(own, ","));
  }
};

}  // namespace ferry
