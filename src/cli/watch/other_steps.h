// Slurm kills every process of an allocation on a node that leaves it. This finds the nodes on
// which steps other than the job's own may still have one.
#pragma once

#include <list>

#include "scheduler/steps.h"

namespace ferry::cli {

class OtherSteps {
 public:
  using Names = std::set<std::string>;

  // `done` gets those of `nodes` that are in use.
  OtherSteps(net::Loop& loop, const protocol::JobSpec& spec, Names nodes,
             std::function<void(Result<Names>)> done);

 private:
  void examine(const std::vector<scheduler::Step>& steps);
  void finish_if_answered();

  net::Loop& loop_;
  std::string own_step_;
  Names nodes_;
  std::function<void(Result<Names>)> done_;
  Names in_use_;
  std::size_t unanswered_ = 0;
  std::list<net::Pending> calls_;
};

}  // namespace ferry::cli
