#include "os/http_client.h"

#include "os/http_socket.h"

namespace neap::os {

Task<Result<HttpResponse>> HttpGet(io::Network& network, Address address, std::string path) {
  HttpSocket socket(network.Dial(address, io::Audience::kTenants));
  http::request<http::string_body> request(http::verb::get, path, 11);
  request.set(http::field::host, address);
  socket.Send(request);
  http::response_parser<http::string_body> parser;
  NEAP_CO_TRY(co_await socket.Read(parser));
  co_return HttpResponse{.status = parser.get().result_int(),
                         .body = std::move(parser.get().body())};
}

}  // namespace neap::os
