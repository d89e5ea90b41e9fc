// What `ferry sbatch` submits if the script has a node of its own, or would not get its variables:
// the user's script behind two lines, by which `ferry keep` runs first.
#pragma once

#include "base/fd.h"
#include "scheduler/submission.h"

namespace ferry::cli {

struct WrappedScript {
  std::string text;                // the user's, unchanged
  std::vector<std::string> words;  // sbatch's options on the command line
  bool has_own_node = false;       // then sbatch is not to read the script's #SBATCH lines

  // With those of the #SBATCH lines first.
  Result<scheduler::SubmitLine> all_options() const;
};

std::string wrap(const WrappedScript& script);
Result<WrappedScript> unwrap(std::string_view text);

// A file with that text, which a program that this process becomes can open as /dev/fd/NUMBER.
Result<Fd> inherited_file(std::string_view text);

}  // namespace ferry::cli
