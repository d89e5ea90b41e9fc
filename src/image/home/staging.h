// A hidden directory in a root, for files that have no real name yet. It begins empty, and is
// removed with its owner. All these calls block.
#pragma once

#include "base/fd.h"

namespace ferry::image::home {

class Staging {
 public:
  static Result<Staging> open(const std::string& root);
  Staging(Staging&& other) noexcept
      : directory_(std::exchange(other.directory_, "")), lock_(std::move(other.lock_)) {}
  ~Staging() { remove(); }

  void remove();
  bool is_intact() const;  // whatever wipes the root takes this directory too

  std::string files() const { return directory_ + "/files"; }
  const std::string& directory() const { return directory_; }

 private:
  explicit Staging(std::string directory) : directory_(std::move(directory)) {}

  std::string directory_;
  Fd lock_;
};

}  // namespace ferry::image::home
