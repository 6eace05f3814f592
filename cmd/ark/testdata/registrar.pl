# A day at two registrars, with Net::EPP as their software. Each has four arguments: its port, directory, id and password.
use strict;
use warnings;
use utf8;
use Net::EPP::Simple;
use Test::More;

# Net::EPP warns of every optional field that is left out.
$SIG{__WARN__} = sub { warn @_ unless $_[0] =~ m{uninitialized.*Net/EPP} };

sub log_in {
    my ($port, $dir, $id, $password) = @_;
    return Net::EPP::Simple->new(
        host => '127.0.0.1', port => $port, user => $id, pass => $password, timeout => 120, load_config => 0,
        cert => "$dir/client.crt", key => "$dir/client.key", verify => 1, ca_file => "$dir/server.crt",
    );
}

sub gives {
    my ($code, $what) = @_;
    is($Net::EPP::Simple::Code, $code, $what) or diag($Net::EPP::Simple::Message);
}

log_in(@ARGV[0 .. 2], 'not-the-one');
gives(2200, 'a wrong password');
my ($acme, $zenith) = map { log_in(@ARGV[$_ .. $_ + 3]) or die $Net::EPP::Simple::Error } 0, 4;

my $person = 'Zoë <b>& "Co"</b>';
$acme->create_contact({
    id => 'zoe-1', email => 'zoe@example.org', voice => '+44.1134960000', authInfo => 'foo2bar',
    postalInfo => {loc => {name => $person, org => 'Quill', addr => {street => ['1 High St'], city => 'Leeds', sp => '', pc => 'LS1', cc => 'GB'}}},
});
gives(1000, 'create a contact');
$acme->update_contact({id => 'zoe-1', chg => {email => 'new@example.org'}});
my $contact = $acme->contact_info('zoe-1');
is_deeply([$contact->{postalInfo}{loc}{name}, $contact->{email}], [$person, 'new@example.org'], 'text stays text');

is($acme->check_domain('shop.ark'), 1, 'a free name');
is($acme->check_host('a.example.net'), 1, 'a free host');
$acme->create_host({name => 'a.example.net', addrs => []});
$acme->create_domain({name => 'shop.ark', period => 2, ns => ['a.example.net'], registrant => 'zoe-1', contacts => {tech => 'zoe-1'}, authInfo => 'foo2bar'});
gives(1000, 'create a domain');
is($zenith->check_domain('shop.ark'), 0, 'the other registrar sees at once that it is taken');
$zenith->create_domain({name => 'shop.ark'});
gives(2302, 'and cannot have it');

$acme->create_host({name => 'ns.shop.ark', addrs => [{ip => '192.0.2.1', version => 'v4'}]});
$acme->update_domain({name => 'shop.ark', add => {ns => ['ns.shop.ark'], status => ['clientTransferProhibited']}});
$acme->update_host({name => 'ns.shop.ark', add => {addrs => [{ip => '2001:db8::1', version => 'v6'}]}});
gives(1000, 'glue');

my ($signing, $digest) = (Net::EPP::Frame::Command::Update::Domain->new, 'AB' x 32);
$signing->setDomain('shop.ark');
my $extension = $signing->command->insertBefore($signing->createElement('extension'), $signing->clTRID);
$extension->appendWellBalancedChunk(<<"XML");
<s:update xmlns:s="urn:ietf:params:xml:ns:secDNS-1.1"><s:add><s:dsData>
<s:keyTag>7</s:keyTag><s:alg>13</s:alg><s:digestType>2</s:digestType><s:digest>$digest</s:digest>
</s:dsData></s:add></s:update>
XML
is($acme->request($signing)->code, 1000, 'add a DS record');

$acme->renew_domain({name => 'shop.ark', cur_exp_date => '2030-01-01', period => 1});
gives(1000, 'renew');
like($Net::EPP::Simple::Message, qr/do not expire/, 'which says that there is no expiry');
my $info = $acme->domain_info('shop.ark');
is_deeply([@$info{qw(clID registrant status)}], ['acme', 'zoe-1', ['clientTransferProhibited']], 'info');
ok($info->{exDate} gt $info->{crDate}, 'a nominal expiry');

my $code = 'Vq7!mZ2<xK9&pL4"wR8^';
$acme->update_domain({name => 'shop.ark', rem => {status => ['clientTransferProhibited']}, chg => {authInfo => $code}});
$zenith->domain_transfer_request('shop.ark', 'foo2bar', 1);
gives(2202, 'the weak password of the create moves nothing');
is($zenith->domain_transfer_request('shop.ark', $code, 1)->{trStatus}, 'serverApproved', 'transfer');
$info = $zenith->domain_info('shop.ark');
is_deeply([@$info{qw(clID ns DS)}], ['zenith', ['a.example.net', 'ns.shop.ark'], ["7 13 2 $digest"]], 'the delegation comes along');
is_deeply([map { $_->{addr} } @{$zenith->host_info('ns.shop.ark')->{addrs}}], ['192.0.2.1', '2001:db8::1'], 'with its glue');

is($acme->domain_transfer_query('shop.ark')->{acID}, 'acme', 'the loser can ask');
my $message = $acme->request(Net::EPP::Frame::Command::Poll::Req->new);
is($message->getElementsByLocalName('trStatus')->string_value, 'serverApproved', 'and is told by poll');
my $ack = Net::EPP::Frame::Command::Poll::Ack->new;
$ack->setMsgID($message->getElementsByLocalName('msgQ')->shift->getAttribute('id'));
is($acme->request($ack)->code, 1000, 'acknowledge');
is($acme->request(Net::EPP::Frame::Command::Poll::Req->new)->code, 1300, 'the queue is empty');
ok($acme->delete_contact('zoe-1') && $acme->delete_host('a.example.net') && $zenith->delete_domain('shop.ark'), 'delete');

for my $bad ('<epp><command>', '<!DOCTYPE epp [<!ENTITY a "b">]><epp xmlns="urn:ietf:params:xml:ns:epp-1.0"><hello/></epp>') {
    $acme->send_frame($bad, 0);
    is($acme->get_frame->code, 2001, 'bad XML');
}
ok($acme->logout, 'log out');
$zenith->{connection}->print(pack('N', 100_000_000));
is($zenith->get_frame->code, 2500, 'an oversized frame');
@$zenith{qw(authenticated connected)} = ();

done_testing();
