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

Error error_of_silence() {
  return {fmt::format("the scheduler gave no answer in {:g} s", to_seconds(timeouts::slurm_query))};
}

}  // namespace ferry::scheduler
