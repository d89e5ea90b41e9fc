// Tells when a process has executed another program, which no descriptor signals.
#pragma once

#include <array>

#include "base/lifetime.h"
#include "net/worker.h"

namespace ferry::agent {

class ExecWatch {
 public:
  ExecWatch(net::Loop& loop, net::Worker& worker, int pid);

  bool has_executed() const { return differs(first_, layout_of(pid_)); }

  // Looks on the worker, since an exec that waits for a file system keeps the look waiting.
  void when_executed(const net::Task& task);

 private:
  using Layout = std::array<std::uint64_t, 3>;  // both ends of the code, and the stack's start

  static Result<Layout> layout_of(int pid);
  static bool differs(const Result<Layout>& first, const Result<Layout>& now) {
    return first && now && *first != *now;
  }

  net::Worker& worker_;
  int pid_;
  Result<Layout> first_;
  net::Timer next_look_;
  Lifetime lifetime_;
};

}  // namespace ferry::agent
