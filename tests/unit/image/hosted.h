// A process under test, with the host's ends of its external descriptors.
#pragma once

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "base/random.h"
#include "image/process.h"
#include "unit/image/kernel_features.h"

namespace ferry::image {

constexpr int timeout_milliseconds = 60'000;

template <class T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

inline void await_readable(int descriptor) {
  pollfd wanted{descriptor, POLLIN};
  if (poll(&wanted, 1, timeout_milliseconds) != 1) throw std::runtime_error("nothing came");
}

template <class T>
std::string error_of(const Result<T>& result) {
  return result ? "no error" : result.error().message;
}

struct TemporaryDirectory {
  TemporaryDirectory() { std::filesystem::create_directory(path); }
  explicit TemporaryDirectory(std::string place) : path(std::move(place)) {
    std::filesystem::create_directory(path);
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path); }

  void write(const std::string& name, const std::string& text) const {
    std::ofstream(path + "/" + name) << text;
  }

  std::string path = fmt::format("/tmp/ferry-test-{:x}", random_number());
};

struct Hosted {
  // The process gets a pipe to read, and one to write both its output and its errors to.
  HostResources make_host_resources() {
    Pipe in = must(make_pipe());
    Pipe out = must(make_pipe());
    input = std::move(in.write_end);
    output = std::move(out.read_end);
    HostResources host_resources{.scratch_directory = scratch_directory};
    host_resources.external_fds.push_back({0, std::move(in.read_end)});
    host_resources.external_fds.push_back({2, Fd(dup(out.write_end.get()))});
    host_resources.external_fds.push_back({1, std::move(out.write_end)});
    return host_resources;
  }

  static Hosted start(Launch launch) {
    Hosted hosted;
    launch.environment.emplace_back("PATH=/usr/bin:/bin");
    hosted.process = must(Process::start(launch, hosted.make_host_resources()));
    return hosted;
  }

  static Hosted shell(const std::string& script) { return start({{"sh", "-c", script}}); }

  std::string read_line() const {
    std::string line;
    for (char next = 0;; line += next) {
      await_readable(output.get());
      if (read(output.get(), &next, 1) != 1 || next == '\n') return line;
    }
  }

  int wait() const {
    await_readable(process->exit_notice());
    return process->wait_status().value();
  }

  std::string scratch_directory = fmt::format("/tmp/ferry-test-{:x}", random_number());
  Fd input;
  Fd output;
  std::string unread;  // output from earlier hosts
  std::unique_ptr<Process> process;
};

}  // namespace ferry::image
