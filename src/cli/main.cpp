#include "cli/subcommands.h"

int main(int count, char** arguments) {
  using namespace ferry::cli;
  const std::vector<Subcommand> subcommands = {
      {"run", "Run a job", declare_run},
      {"agent", "Serve jobs on this node", declare_agent},
  };
  return run_command_line(subcommands, {arguments + 1, arguments + count});
}
