// ferry status: where the job's ranks run, and how its nodes are.
#include <unistd.h>

#include "base/fd.h"
#include "cli/status/inquiry.h"
#include "cli/status/portrait.h"
#include "cli/subcommands.h"

namespace ferry::cli {
namespace {

struct Options {
  std::string job;
  bool json = false;
};

Result<int> show_status(const Options& options) {
  const Contact contact = FERRY_TRY(find_job(options.job));
  const auto overview = FERRY_TRY(inquire(contact));
  const std::string text = (options.json ? status_json : status_table)(contact, overview);
  FERRY_TRY(write_all(STDOUT_FILENO, as_bytes(text)));
  return 0;
}

}  // namespace

Action declare_status(Syntax& syntax) {
  const auto options = std::make_shared<Options>();
  syntax.job_option(options->job);
  syntax.flag("--json", options->json, "Print every node and rank, for scripts");
  return [options] { return show_status(*options); };
}

}  // namespace ferry::cli
