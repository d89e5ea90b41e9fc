// A short allocation of one CPU, for an errand on a node that this process's allocation lacks.
#pragma once

#include <string>

#include "base/result.h"

namespace ferry::scheduler {

class Visit {
 public:
  // Blocks. It does not wait in the queue, so it fails while the node is busy or out of service.
  static Result<Visit> begin(const std::string& node);
  Visit(Visit&& other) noexcept;
  ~Visit();

  const std::string& allocation() const { return allocation_; }

 private:
  explicit Visit(std::string allocation) : allocation_(std::move(allocation)) {}

  std::string allocation_;
};

}  // namespace ferry::scheduler
