import java.io.StringReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.Executors;
import javax.xml.parsers.DocumentBuilderFactory;
import org.w3c.dom.Element;
import org.xml.sax.InputSource;

/**
 * Two banks' hubs in one program: the first pays, and the second accepts and receives.
 *
 * <p>Run {@code java Hub.java PAYER_GATEWAY_URL PAYEE_GATEWAY_URL}. For mutual TLS, set the system
 * properties {@code javax.net.ssl.keyStore} and {@code javax.net.ssl.trustStore}.
 */
public class Hub {
    static final HttpClient HTTP = HttpClient.newHttpClient();

    static final String PAYMENT = """
        <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
          <GrpHdr><MsgId>M-1</MsgId><CreDtTm>%2$s</CreDtTm><NbOfTxs>1</NbOfTxs>
            <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
          <CdtTrfTxInf><PmtId><EndToEndId>INV-4711</EndToEndId><UETR>%1$s</UETR></PmtId>
            <PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>
            <IntrBkSttlmAmt Ccy="EUR">12.50</IntrBkSttlmAmt><AccptncDtTm>%2$s</AccptncDtTm>
            <ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Example Buyer</Nm></Dbtr>
            <DbtrAgt><FinInstnId><BICFI>AAAADEFFXXX</BICFI></FinInstnId></DbtrAgt>
            <CdtrAgt><FinInstnId><BICFI>BBBBFRPPXXX</BICFI></FinInstnId></CdtrAgt>
            <Cdtr><Nm>Example Shop</Nm></Cdtr>
            <CdtrAcct><Id><IBAN>FR1420041010050500013M02606</IBAN></Id></CdtrAcct>
          </CdtTrfTxInf></FIToFICstmrCdtTrf></Document>""";

    static final String ACCEPTANCE = """
        <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt>
          <GrpHdr><MsgId>A-1</MsgId><CreDtTm>%s</CreDtTm></GrpHdr>
          <TxInfAndSts><OrgnlUETR>%s</OrgnlUETR><TxSts>ACCP</TxSts><ClrSysRef>%s</ClrSysRef></TxInfAndSts>
        </FIToFIPmtStsRpt></Document>""";

    static Element parseXml(String text) throws Exception {
        var builder = DocumentBuilderFactory.newInstance().newDocumentBuilder();
        return builder.parse(new InputSource(new StringReader(text))).getDocumentElement();
    }

    static String getText(Element root, String name) {
        return root.getElementsByTagName(name).item(0).getTextContent();
    }

    /** Delivers the same message until its status is final. That never pays twice. */
    static String postMessage(String gateway, String message) throws Exception {
        var request = HttpRequest.newBuilder(URI.create(gateway + "/messages"))
            .header("Content-Type", "application/xml").POST(BodyPublishers.ofString(message)).build();
        for (int attempt = 0; attempt < 60; attempt++, Thread.sleep(1000)) {
            var response = HTTP.send(request, BodyHandlers.ofString());
            if (response.statusCode() == 429 || response.statusCode() == 503) continue;
            if (response.statusCode() != 200) throw new IllegalStateException(response.body());
            var status = getText(parseXml(response.body()), "TxSts");
            if (!status.equals("PDNG")) return status;
        }
        return "PDNG";
    }

    /** A real hub stores each event's id with its booking, and resumes with {@code ?after=ID}. */
    static void receivePayment(String gateway, String uetr) throws Exception {
        var request = HttpRequest.newBuilder(URI.create(gateway + "/events")).build();
        try (var lines = HTTP.send(request, BodyHandlers.ofLines()).body()) {
            for (var data = lines.filter(line -> line.startsWith("data:")).iterator(); data.hasNext(); ) {
                var event = parseXml(data.next().substring("data:".length()).strip());
                if (!event.getAttribute("reference").equals(uetr)) continue;
                switch (event.getAttribute("type")) {
                    case "reservation" -> System.out.println("accepted: " + postMessage(gateway,
                        ACCEPTANCE.formatted(Instant.now(), uetr, event.getAttribute("position"))));
                    case "payment" -> {
                        System.out.printf("received: %s %s from %s for %s%n", event.getAttribute("amount"),
                            event.getAttribute("currency"), getText(event, "Dbtr"), getText(event, "IBAN"));
                        return;
                    }
                    default -> throw new IllegalStateException("the payment ended unpaid");
                }
            }
        }
        throw new IllegalStateException("the stream of events has ended");
    }

    public static void main(String[] arguments) throws Exception {
        var uetr = UUID.randomUUID().toString();
        var executor = Executors.newSingleThreadExecutor();
        var status = executor.submit(() -> postMessage(arguments[0], PAYMENT.formatted(uetr, Instant.now())));
        executor.shutdown();
        receivePayment(arguments[1], uetr);
        System.out.println("paid: " + status.get());
    }
}
