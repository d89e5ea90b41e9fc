// Tells another thread that an object is gone. A weak_ptr cannot: it expires before the destructor
// has run, and expired() orders no accesses to memory.
#pragma once

#include <atomic>
#include <memory>

namespace ferry {

// As an object's first member, it outlasts all the others.
class Lifetime {
 public:
  class Watch {
   public:
    // If so, the caller sees all that came before the end. An empty Watch has ended.
    bool has_ended() const { return !ended_ || *ended_; }

   private:
    friend Lifetime;
    std::shared_ptr<std::atomic<bool>> ended_;
  };

  Lifetime() { watch_.ended_ = std::make_shared<std::atomic<bool>>(false); }
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;
  ~Lifetime() { *watch_.ended_ = true; }

  Watch watch() const { return watch_; }

 private:
  Watch watch_;
};

}  // namespace ferry
