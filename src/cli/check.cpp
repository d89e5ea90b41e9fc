// ferry check: can this host run and move ranks? If not, what to change.
#include <unistd.h>

#include <algorithm>

#include "base/installation.h"
#include "base/json.h"
#include "cli/subcommands.h"
#include "image/self_check.h"
#include "link/rdma/loopback.h"
#include "link/rdma/verbs.h"

namespace ferry::cli {
namespace {

using image::Finding;

struct CheckArguments {
  std::string job;
  bool json = false;
};

Finding check_installation() {
  for (const char* part : {"libferry.so", "libferry-cpuid.so", "ferry-keeper"}) {
    const std::string path = installed_file(part);
    if (access(path.c_str(), R_OK) == 0) continue;
    return {"ferry", false,
            fmt::format("cannot read {}; install ferry's lib directory beside its bin", path)};
  }
  return {"ferry", true, fmt::format("{} in {}", FERRY_VERSION, installed_file(""))};
}

// Jobs run without RDMA, so no failure here is fatal.
Finding check_rdma() {
  using namespace link::rdma;
  const Result<std::string> port = run_loopback(make_verbs_driver(read_settings(std::getenv)));
  if (!port && port.error().error_number == ENODEV)
    return {"rdma", true, "no device, so links between nodes are TCP"};
  if (!port) return {"rdma", false, port.error().message, false};
  const std::string passed = fmt::format("{} carried {} MiB each way in a loopback link", *port,
                                         loopback_bytes / mebibyte);
  const Result<> limit = check_pinning_limit();
  if (limit) return {"rdma", true, passed};
  return {"rdma", false, fmt::format("{}, but {}", passed, limit.error().message), false};
}

void print_json(bool ok, const std::vector<Finding>& findings) {
  Json report{{"ok", ok}, {"dirty_tracking", false}};
  for (const auto& [subject, passed, detail, required] : findings) {
    if (subject == image::dirty_tracking_subject) report["dirty_tracking"] = passed;
    report["checks"].push_back({{"name", subject}, {"ok", passed}, {"detail", detail}});
  }
  fmt::print("{}", to_line(report));
}

void print_table(bool ok, const std::vector<Finding>& findings) {
  for (const auto& [subject, passed, detail, required] : findings) {
    const char* failure = required ? "FAIL" : "WARN";
    fmt::print("{:<5}{:<12}{}\n", passed ? "ok" : failure, subject, detail);
  }
  fmt::print("This host {} run and move ranks.\n", ok ? "can" : "cannot yet");
}

int run(const CheckArguments& options) {
  std::vector<Finding> findings = image::check_host();
  findings.insert(findings.begin(), check_installation());
  findings.push_back(check_rdma());
  const bool ok =
      std::ranges::all_of(findings, [](const Finding& each) { return each.ok || !each.required; });
  (options.json ? print_json : print_table)(ok, findings);
  return ok ? 0 : exit_failure;
}

}  // namespace

Action declare_check(Syntax& syntax) {
  const auto options = std::make_shared<CheckArguments>();
  syntax.option("--job", "NAME", options->job, "Ignored: the answer holds for every job");
  // A stable form for scripts; no gain in speed. Off, since people read the text. No journal entry.
  syntax.flag("--json", options->json, "Print the findings for scripts");
  return [options] { return run(*options); };
}

}  // namespace ferry::cli
