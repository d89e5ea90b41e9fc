// A question to the scheduler, or an order. Its answer has a type. A scheduler that does not answer
// gives an error, and never an empty answer.
#pragma once

#include <functional>
#include <string>
#include <vector>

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

// Runs the loop until it is stopped, or until the scheduler has had its time. Returns the error for
// the second case.
Error run_with_deadline(net::Loop& loop);

// Blocks.
template <class T>
Result<T> ask(const Question<T>& question) {
  net::Loop loop;
  std::optional<Result<T>> answer;
  const net::Pending pending = question(loop, [&](Result<T> outcome) {
    answer = std::move(outcome);
    loop.stop();
  });
  const Error silence = run_with_deadline(loop);
  if (!answer) return tl::unexpected(silence);
  return std::move(*answer);
}

}  // namespace ferry::scheduler
