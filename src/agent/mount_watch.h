// Keeps the host's record of remounts up to date, on the event loop.
#pragma once

#include "image/local/remounts.h"
#include "net/loop.h"

namespace ferry::agent {

class MountWatch {
 public:
  explicit MountWatch(net::Loop& loop) {
    if (remounts_->notice() < 0) return;
    watch_.emplace(loop, remounts_->notice());
    wait();
  }

  std::shared_ptr<const image::local::Remounts> remounts() const { return remounts_; }

 private:
  void wait() {
    watch_->when_readable([this] {
      remounts_->update();
      wait();
    });
  }

  std::shared_ptr<image::local::Remounts> remounts_ = std::make_shared<image::local::Remounts>();
  std::optional<net::Watch> watch_;
};

}  // namespace ferry::agent
