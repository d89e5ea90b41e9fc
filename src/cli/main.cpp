#include "cli/subcommands.h"

int main(int count, char** arguments) {
  using namespace ferry::cli;
  const std::vector<Subcommand> subcommands = {};
  return run_command_line(subcommands, {arguments + 1, arguments + count});
}
