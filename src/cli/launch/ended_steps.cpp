#include "cli/launch/ended_steps.h"

#include "base/log.h"
#include "cli/launch/allocation_notes.h"

namespace ferry::cli {

void note_ended_step(const std::string& allocation, const std::string& step_name) {
  const Result<> noted = write_allocation_note(allocation, step_name, "ended\n");
  if (!noted) say("later jobs may not be able to hand nodes back: {}", noted.error().message);
}

bool has_step_ended(const std::string& allocation, const std::string& step_name) {
  return read_allocation_note(allocation, step_name) == "ended\n";
}

}  // namespace ferry::cli
