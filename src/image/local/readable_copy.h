// The job may have taken away its own right to read a file, and that file must go home all the
// same.
#pragma once

#include "image/local/walk.h"

namespace ferry::image::local {

// While this exists, the owner can read all of a store's copy. No rank may be running.
class ReadableCopy {
 public:
  static Result<std::unique_ptr<ReadableCopy>> open(const StoredRoot& root);
  ReadableCopy() = default;
  ReadableCopy(const ReadableCopy&) = delete;
  ~ReadableCopy();

  int top() const { return top_.get(); }
  Tree& tree() { return tree_; }  // with the modes that the job has left

 private:
  void open_up(const std::string& path);

  Fd top_;
  Tree tree_;
  std::map<FileId, std::uint32_t> modes_;
  std::vector<std::pair<std::string, std::uint32_t>> opened_;  // paths and modes, outermost first
};

}  // namespace ferry::image::local
