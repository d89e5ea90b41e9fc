// For --common-cpu: finds the CPU features that some nodes have in common. The question goes down
// the same tree as the offer of the job.
#pragma once

#include <span>

#include "agent/request.h"
#include "image/cpu/features.h"

namespace ferry::agent {

class CpuSurvey {
 public:
  using Done = std::function<void(Result<image::CpuFeatures>)>;

  // `nodes` is not empty. `done` is called once, and may destroy this. An error names a node.
  CpuSurvey(net::Loop& loop, std::span<const protocol::NodeSpec> nodes, JobId job,
            const net::Key& root_key, Done done);
  CpuSurvey(const CpuSurvey&) = delete;

 private:
  void hear(const std::string& node, const Result<Response>& answer);
  void finish(Result<image::CpuFeatures> outcome);

  Done done_;
  std::vector<net::Pending> questions_;
  std::size_t answers_ = 0;
  image::CpuFeatures shared_;  // by the nodes behind those answers
};

}  // namespace ferry::agent
