// The programs that `ferry watch` runs beside each other.
#pragma once

#include <map>

#include "scheduler/question.h"

namespace ferry::cli {

class Programs {
 public:
  using Arguments = std::vector<std::string>;

  explicit Programs(net::Loop& loop) : loop_(loop) {}

  // Destroying this object kills the programs.
  template <class T, class Done>
  void ask(const scheduler::Question<T>& question, Done done) {
    const std::uint64_t number = started_++;
    running_[number] =
        question(loop_, [this, number, done = std::move(done)](const Result<T>& answer) {
          running_.erase(number);
          done(answer);
        });
  }

  void run(Arguments arguments, scheduler::Hear<std::string> done) {
    ask(scheduler::output_of(std::move(arguments)), std::move(done));
  }

 private:
  net::Loop& loop_;
  std::map<std::uint64_t, net::Pending> running_;
  std::uint64_t started_ = 0;
};

}  // namespace ferry::cli
