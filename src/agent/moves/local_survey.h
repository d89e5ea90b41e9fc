// Measures the local files that a drain of this node would carry, long before it has to. The
// launcher prints the first result, and anything about those files that would refuse a drain.
#pragma once

#include "agent/moves/move_context.h"
#include "image/local/departure.h"

namespace ferry::agent {

class LocalSurvey {
 public:
  explicit LocalSurvey(MoveContext& move_context);

  void start();  // once a rank runs here; later calls do nothing

 private:
  NodeId choose_peer() const;
  void ask_peer();
  void measure();
  void take(const Result<image::local::Estimate>& estimate);
  void announce(const image::local::Estimate& estimate);

  MoveContext& move_context_;
  std::shared_ptr<image::local::Disks> peer_;  // only the worker looks into it
  bool has_started_ = false;
  bool has_announced_ = false;
  std::string obstacle_;  // the last that was announced
  net::Pending question_;
  net::Timer next_round_;
  net::FileWorker worker_;
};

}  // namespace ferry::agent
