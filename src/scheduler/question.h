// A question to the scheduler, or an order. Its answer has a type. A scheduler that does not answer
// gives an error, and never an empty answer.
#pragma once

#include <functional>
#include <string>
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

Error error_of_silence();

// Gives that error once the scheduler has had its time.
template <class T>
Question<T> with_deadline(Question<T> question) {
  struct Asking {
    explicit Asking(net::Loop& loop) : deadline(loop) {}
    net::Timer deadline;
    net::Pending answer;
  };
  return [question = std::move(question)](net::Loop& loop, const Hear<T>& hear) {
    auto asking = std::make_shared<Asking>(loop);
    asking->deadline.after(timeouts::slurm_query, [&answer = asking->answer, hear] {
      answer.reset();
      hear(tl::unexpected(error_of_silence()));
    });
    asking->answer = question(loop, [&deadline = asking->deadline, hear](Result<T> answer) {
      deadline.cancel();
      hear(std::move(answer));
    });
    return net::Pending(asking);
  };
}

// Blocks.
template <class T>
Result<T> ask(const Question<T>& question) {
  net::Loop loop;
  std::optional<Result<T>> answer;
  const net::Pending pending = with_deadline(question)(loop, [&](Result<T> outcome) {
    answer = std::move(outcome);
    loop.stop();
  });
  while (!answer) loop.run();
  return std::move(*answer);
}

// After that many failures of one command: waits until the scheduler answers another question, and
// returns whether to try again.
bool awaits_next_attempt(int failures);

// The one rule for repeats. The scheduler's commands fail alike when it refuses, and when it is
// busy or restarts. So `attempt` is repeated a few times, each time once the scheduler answers
// again. An error is then a refusal, or means that it has stayed away. An order must be harmless if
// it is carried out twice. Blocks.
template <class Attempt>
auto patiently(Attempt attempt) {
  for (int failures = 1;; ++failures) {
    auto answer = attempt();
    if (answer || lacks_commands(answer.error()) || !awaits_next_attempt(failures)) return answer;
  }
}

template <class T>
Result<T> ask_patiently(const Question<T>& question) {
  return patiently([&] { return ask(question); });
}

}  // namespace ferry::scheduler
