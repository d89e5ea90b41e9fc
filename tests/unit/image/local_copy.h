// A directory and its copy, with passes between them.
#pragma once

#include <fcntl.h>

#include <filesystem>
#include <future>

#include "image/local/tree_receiver.h"
#include "image/local/tree_sender.h"
#include "image/local_route.h"
#include "unit/image/hosted.h"

namespace ferry::image::local {

inline void run_shell(const std::string& directory, const std::string& script) {
  ASSERT_EQ(std::system(fmt::format("set -e; cd {}; {}", directory, script).c_str()), 0) << script;
}

inline std::string shell_output(const std::string& directory, const std::string& script) {
  FILE* const pipe = popen(fmt::format("cd {}; {}", directory, script).c_str(), "r");
  std::string text = must(read_to_end(fileno(pipe)));
  EXPECT_EQ(pclose(pipe), 0) << script;
  return text;
}

// All that a copy keeps, by tools that share no code with ferry.
inline std::string describe_tree(const std::string& directory) {
  return shell_output(directory,
                      "find . ! -type d -printf '%p %y %m %U %G %n %s %T@ %l\\n' "
                      "-o -printf '%p %m %U %G %T@\\n' | sort; "
                      "find . -type f -exec cksum {} + | sort");
}

struct TemporaryDirectory {
  explicit TemporaryDirectory(const std::string& parent) : path(parent + "/ferry-test-XXXXXX") {
    EXPECT_NE(mkdtemp(path.data()), nullptr);
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { run_shell("/", fmt::format("chmod -R u+rwX {0}; rm -r {0}", path)); }

  std::string path;
};

// Each end cancels the stream if it fails, as the hosts do.
inline Result<> at_both_ends(const std::function<Result<>(Stream&)>& send,
                             const std::function<Result<>(Stream&)>& receive) {
  const LocalRoute route = must(LocalRoute::make(1));
  const auto run = [](const auto& work, Stream* stream) {
    Result<> outcome = work(*stream);
    if (!outcome) stream->cancel();
    return outcome;
  };
  auto received = std::async(std::launch::async, run, receive, route.receiving.front().get());
  const Result<> sent = run(send, route.sending.front().get());
  return sent ? received.get() : sent;
}

struct LocalCopy {
  explicit LocalCopy(const std::string& parent) : source(parent), destination(parent) {}

  // `meanwhile` runs between the walk and the reading of the files.
  void pass(const std::string& meanwhile = "true", const std::stop_token& cut = {}) {
    const std::array pids{getpid()};
    const Writers writers(pids);
    const Tree tree = must(walk(top.get(), {.root = source.path}));
    run_shell(source.path, meanwhile);
    send(tree, writers, cut);
  }

  void send(const Tree& tree, const Writers& writers = {}, const std::stop_token& cut = {}) {
    std::set<std::string> warnings;
    const AcceptedLosses none;
    must(at_both_ends([&](Stream& stream) { return sender.send(stream, tree, writers, cut); },
                      [&](Stream& stream) -> Result<> {
                        FERRY_TRY(receiver.receive(stream, {none, warnings}));
                        return receiver.sync();
                      }));
    ledger.merge(sender.news_of_last_pass(ledger));
    EXPECT_EQ(ledger.news_from(sender.sent_versions()).lines().size(), 0);
  }

  // Gives the bytes that it has sent.
  std::uint64_t change_and_pass(const std::string& script) {
    run_shell(source.path, script);
    const std::uint64_t before = sender.sent_bytes();
    pass();
    EXPECT_EQ(describe_tree(copy()), describe_tree(source.path)) << script;
    return sender.sent_bytes() - before;
  }

  std::string copy() const { return destination.path + "/tree"; }

  TemporaryDirectory source;
  TemporaryDirectory destination;
  Fd top = must(open_file(source.path, O_PATH));
  TreeSender sender{top.get(), {.root = source.path}};
  TreeReceiver receiver = must(TreeReceiver::create(destination.path, source.path));
  Ledger ledger;
};

}  // namespace ferry::image::local
