#include "agent/commands.h"

namespace ferry::agent {

void Commands::adopt(std::shared_ptr<net::Connection> connection) {
  const auto place = connections_.insert(connections_.end(), connection);
  connection->start(
      [this, caller = Caller(connection)](net::Topic topic, ByteView request) {
        const auto subscriber = subscribers_.find(topic);
        if (subscriber != subscribers_.end()) subscriber->second(caller, request);
      },
      [this, place](const Error&) { connections_.erase(place); });
}

}  // namespace ferry::agent
