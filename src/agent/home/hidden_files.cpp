#include "agent/home/hidden_files.h"

#include <fmt/ranges.h>

#include "agent/home/store_search.h"
#include "agent/outside_helper.h"
#include "base/codec.h"
#include "base/log.h"
#include "image/local/uncopied_files.h"

namespace ferry::agent::home {
namespace {

struct HelperQuestion {
  protocol::home::Look look;
  image::Mounts shown;  // by the container
};

struct HelperAnswer {
  std::vector<std::string> files;
  std::string failure;
};

Result<std::vector<std::string>> look_outside(ByteView bytes) {
  const auto question = FERRY_TRY(decode<HelperQuestion>(bytes));
  return image::local::find_unshown_files(FERRY_TRY(roots_to_look_at(question.look)),
                                          question.shown, question.look.log_directory);
}

Result<HelperAnswer> ask_helper(const protocol::home::Look& look) {
  const HelperQuestion question{look, FERRY_TRY(image::local::describe_disks()).mounts};
  return decode<HelperAnswer>(as_bytes(FERRY_TRY(ask_outside(encode(question)))));
}

}  // namespace

Bytes answer_about_hidden_files(ByteView question) {
  const auto files = look_outside(question);
  return encode(files ? HelperAnswer{*files} : HelperAnswer{.failure = files.error().message});
}

Result<std::vector<std::string>> find_hidden_files(const protocol::home::Look& look) {
  if (!is_under_prefix()) return {};
  const Result<HelperAnswer> answer = ask_helper(look);
  if (answer && answer->failure.empty()) return answer->files;
  return fail("nobody can look outside the container: {}",
              answer ? answer->failure : answer.error().message);
}

HiddenFiles::HiddenFiles(const Context& context, Tree& tree)
    : context_(context), tree_(tree), worker_(context.loop, net::ThreadStart::with_first_work) {
  if (!is_under_prefix()) return;
  const protocol::JobSpec& spec = context.spec;
  const protocol::home::Look look{.callers_disks = spec.agents.launchers_disks,
                                  .declared = spec.declared,
                                  .working_directory = spec.parts.front().working_directory,
                                  .log_directory = spec.agents.log_directory};
  description_ = "the search for them has not ended";
  worker_.run(
      [look] { return find_hidden_files(look); },
      [this](const Result<std::vector<std::string>>& files) {
        description_ = files ? fmt::to_string(fmt::join(*files, ", ")) : files.error().message;
        log_info("files: outside the container: {}", description_.empty() ? "none" : description_);
        has_answer_ = true;
        tree_.report_now();
        warn_if_due();
      });
}

void HiddenFiles::on_departure() {
  if (!std::exchange(has_rank_left_, true)) warn_if_due();
}

void HiddenFiles::warn_if_due() {
  if (!has_answer_ || !has_rank_left_ || description_.empty()) return;
  tree_.record(protocol::history::Note{
      protocol::history::Note::Kind::outdated,
      fmt::format("local files that the job's container does not show stay on {} ({})",
                  context_.spec.nodes[context_.self].name, description_),
      true});
}

}  // namespace ferry::agent::home
