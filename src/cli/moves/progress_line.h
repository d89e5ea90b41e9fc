// One line on standard error that shows how far the moves are, if that is a terminal.
#pragma once

#include <map>

#include "protocol/move/orders.h"

namespace ferry::cli {

using ProgressByNode = std::map<NodeId, protocol::move::Progress>;

class ProgressLine {
 public:
  ~ProgressLine() { draw(""); }
  void show(NodeId source, protocol::move::Progress progress);

 private:
  void draw(std::string text);

  ProgressByNode progress_;
  bool has_told_of_borrowing_ = false;
  bool drawn_ = false;
};

// As in "[#####     ] 50%  1.5 GB of 3.0 GB  copy: 0-1  prepare: 2".
std::string describe(const ProgressByNode& progress);

}  // namespace ferry::cli
