#include "scheduler/question.h"

#include "base/timeouts/commands.h"
#include "net/run_program.h"

namespace ferry::scheduler {

Question<std::string> output_of(std::vector<std::string> command) {
  return [command = std::move(command)](net::Loop& loop, Hear<std::string> hear) {
    return net::run_program(loop, command, std::move(hear));
  };
}

bool lacks_commands(const Error& error) {
  return error.error_number == ENOENT;
}

Question<std::string> with_deadline(Question<std::string> question) {
  struct Asking {
    explicit Asking(net::Loop& loop) : deadline(loop) {}
    net::Timer deadline;
    net::Pending answer;
  };
  return [question = std::move(question)](net::Loop& loop, const Hear<std::string>& hear) {
    auto asking = std::make_shared<Asking>(loop);
    asking->answer = question(loop, [&deadline = asking->deadline, hear](auto answer) {
      deadline.cancel();
      hear(std::move(answer));
    });
    asking->deadline.after(timeouts::slurm_query, [&answer = asking->answer, hear] {
      answer.reset();
      hear(fail("the scheduler gave no answer in {:g} s", to_seconds(timeouts::slurm_query)));
    });
    return net::Pending(asking);
  };
}

}  // namespace ferry::scheduler
