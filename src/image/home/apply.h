// Carries out a plan on a node's real files. All these calls block.
#pragma once

#include "image/home/plan.h"

namespace ferry::image::home {

RealFiles real_files_in(const std::string& root);

// A hidden directory in a root, for files that have no real name yet. It begins empty, and is
// removed with its owner.
class Staging {
 public:
  // Makes the root too if that is missing.
  static Result<Staging> open(const std::string& root);
  Staging(Staging&& other) noexcept
      : directory_(std::exchange(other.directory_, "")), lock_(std::move(other.lock_)) {}
  ~Staging() { remove(); }

  void remove();
  bool is_intact() const;  // whatever wipes the root takes this directory too

  std::string files() const { return directory_ + "/files"; }
  std::string spare_name() const { return directory_ + "/next"; }

 private:
  explicit Staging(std::string directory) : directory_(std::move(directory)) {}

  std::string directory_;
  Fd lock_;
};

enum class Applied : bool { whole, wiped_meanwhile };

// The plan's files are below `files`, on the root's file system, and stay there. They are synced
// before any gets its name, and the names before this returns. So after a loss of power each name
// has its old file or its new one.
//
// The error is transient if a file has changed since the plan was made.
Result<Applied> apply(const Plan& plan, const std::string& root, const std::string& files,
                      Staging staging, const std::function<void()>& after_step);

}  // namespace ferry::image::home
