// A question to the scheduler, or an order. Its answer has a type. A scheduler that does not answer
// gives an error, and never an empty answer.
#pragma once

#include <functional>
#include <string>
#include <thread>
#include <vector>

#include "base/timeouts/commands.h"
#include "net/socket.h"

namespace ferry::scheduler {

template <class T>
using Hear = std::function<void(Result<T>)>;

// Nothing runs until the question is called. Destroying the Pending gives it up.
template <class T = void>
using Question = std::function<net::Pending(net::Loop&, Hear<T>)>;

// All that one of the scheduler's commands prints.
Question<std::string> output_of(std::vector<std::string> command);

// Asking again is of no use then, as in a container that lacks the scheduler's commands.
bool lacks_commands(const Error& error);

// Asks `first`, and gives what `read` makes of its answer.
template <class T, class First, class Read>
Question<T> read_as(Question<First> first, Read read) {
  return [=](net::Loop& loop, Hear<T> hear) {
    return first(loop, [read, hear = std::move(hear)](const Result<First>& answer) {
      answer ? hear(read(*answer)) : hear(tl::unexpected(answer.error()));
    });
  };
}

// Asks `first`. Its answer stands, unless `choose` makes a further question of it.
template <class T, class Choose>
Question<T> follow_up(Question<T> first, Choose choose) {
  return [=](net::Loop& loop, Hear<T> hear) -> net::Pending {
    auto current = std::make_shared<net::Pending>();
    *current =
        first(loop, [&loop, &pending = *current, choose, hear = std::move(hear)](Result<T> answer) {
          const Question<T> next = choose(answer);
          if (!next) return hear(std::move(answer));
          pending = next(loop, hear);
        });
    return current;
  };
}

// Gives an error if the scheduler has had its time.
Question<std::string> with_deadline(Question<std::string> question);

// Blocks. Each command of the scheduler's has a deadline.
template <class T>
Result<T> ask(const Question<T>& question) {
  net::Loop loop;
  std::optional<Result<T>> answer;
  const net::Pending pending = question(loop, [&](Result<T> outcome) {
    answer = std::move(outcome);
    loop.stop();
  });
  while (!answer) loop.run();
  return std::move(*answer);
}

// The scheduler's commands fail alike when it refuses, and when it is busy or restarts. So there is
// one rule for a question that it never refuses, and one for an order. Both block.

// Repeats `attempt`, which only asks, until it has an answer or the scheduler has had its time.
template <class Attempt>
auto patiently(Attempt attempt) {
  const Instant limit = Clock::now() + timeouts::slurm_absence;
  for (Duration delay = timeouts::slurm_retry_min;; delay *= 2) {
    auto answer = attempt();
    if (answer || lacks_commands(answer.error()) || Clock::now() + delay > limit) return answer;
    std::this_thread::sleep_for(delay);
  }
}

// Repeats an order that is harmless when given twice, each time once the scheduler answers again.
// An error is a refusal, or means that the scheduler has stayed away.
Result<> insist(const std::function<Result<>()>& give_order);

}  // namespace ferry::scheduler
