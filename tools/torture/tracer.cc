#include "torture/tracer.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <cstdio>

namespace neap::torture {
namespace {

class Sink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit Sink(sim::World& world) : world_(world) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    std::string_view name;
    for (sim::Machine& machine : world_.machines()) {
      if (machine.runtime().acting()) name = machine.name();
    }
    fmt::print("{:10.6f} {:8} {}\n", ToSeconds(world_.elapsed()), name, message.payload);
    flush_();  // A failed check may be next.
  }
  void flush_() override { (void)std::fflush(stdout); }

  sim::World& world_;
};

}  // namespace

Tracer::Tracer(sim::World& world, bool on) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", std::make_shared<Sink>(world)));
  spdlog::set_level(on ? spdlog::level::trace : spdlog::level::off);
}

Tracer::~Tracer() { spdlog::set_default_logger(std::make_shared<spdlog::logger>("")); }

}  // namespace neap::torture
