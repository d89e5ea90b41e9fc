// An unused root that a destination cannot store. That host keeps what it was sent, which is a few
// empty directories, and sends it on with the next move. So the root keeps its first node.
#pragma once

#include "image/local/plan.h"
#include "image/local/steps.h"
#include "image/wire.h"

namespace ferry::image::local {

class PassedOverRoot {
 public:
  const RootPlan& plan() const { return plan_; }

  Result<> receive(Stream& stream, const RootPlan& plan, bool is_first_pass);
  Result<> send(Stream& stream, bool is_first_pass) const;

 private:
  RootPlan plan_;
  std::vector<Bytes> states_;  // the blocks of "origin" and "baseline"
  std::vector<step::Batch> steps_;
  std::vector<LedgerBatch> ledger_;
};

struct PassedOver {
  std::map<std::string, PassedOverRoot> roots;  // by path
};

}  // namespace ferry::image::local
