#include "agent/contact.h"
#include "base/log.h"
#include "base/text.h"
#include "cli/watch/lender.h"

namespace ferry::cli {
namespace {

constexpr std::string_view answer_mark = "\nferry-host:";

class CommandLender : public Lender {
 public:
  CommandLender(net::Loop& loop, const protocol::JobSpec& spec)
      : loop_(loop), spec_(spec), programs_(loop) {}

  // What the command prints on its standard error is no part of its answer.
  void ask(const protocol::borrow::Ask& wish, std::function<void(Result<Loan>)> done) override {
    const std::string script = fmt::format(
        R"(host=$(/bin/sh -c "$0") || {{ status=$?; echo "$host"; exit $status; }}; echo "{}$host")",
        answer_mark);
    programs_.run(shell(wish.name, {script, spec_.rejoin_config.borrow_command}),
                  [done](const Result<std::string>& output) { done(read_answer(output)); });
  }

  bool may_release(NodeId) const override { return !spec_.rejoin_config.release_command.empty(); }

  void release(const Loan& loan, bool, const std::string&) override {
    if (spec_.rejoin_config.release_command.empty()) return;
    ++releases_;
    programs_.run(shell(loan.machine, {spec_.rejoin_config.release_command}),
                  [this, name = loan.machine](const Result<std::string>& output) {
                    if (!output)
                      say("--release-command has failed for {}: {}", name, output.error().message);
                    if (--releases_ == 0 && is_finishing_) loop_.stop();
                  });
  }

  void finish() override {
    is_finishing_ = true;
    while (releases_ > 0) loop_.run();
  }

 private:
  static Result<Loan> read_answer(const Result<std::string>& output) {
    if (!output) {
      const std::vector<std::string_view> lines = split(output.error().message, "\n");
      return fail("--borrow-command has failed{}{}", lines.empty() ? "" : ": ",
                  lines.empty() ? "" : lines.back());
    }
    const std::string answer = output->substr(output->rfind(answer_mark) + answer_mark.size());
    const std::vector<std::string_view> lines = split(answer, "\r\n");
    if (lines.empty()) return fail("--borrow-command has printed no host");
    return Loan{std::string(lines.back())};
  }

  Programs::Arguments shell(const std::string& node, Programs::Arguments words) const {
    words.insert(words.begin(),
                 {"env", "FERRY_NODE=" + node, "FERRY_JOB=" + spec_.name, "/bin/sh", "-c"});
    return words;
  }

  net::Loop& loop_;
  const protocol::JobSpec& spec_;
  std::size_t releases_ = 0;  // that run
  bool is_finishing_ = false;
  Programs programs_;
};

}  // namespace

std::unique_ptr<Lender> make_command_lender(net::Loop& loop, const protocol::JobSpec& spec) {
  return std::make_unique<CommandLender>(loop, spec);
}

}  // namespace ferry::cli
