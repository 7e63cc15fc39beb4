<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.10">
  <PmtRtr>
    <GrpHdr>
      <MsgId>RETURNS-20260106-01</MsgId>
      <CreDtTm>2026-01-06T08:00:00</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <OrgnlGrpInf><OrgnlMsgId>HUB-20260105-000001</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>
    <TxInf>
      <RtrId>RET-000001</RtrId>
      <OrgnlEndToEndId>ORDER-4711</OrgnlEndToEndId>
      <OrgnlUETR>3f1c9a52-7b04-4e6d-9c21-5d8e0a7b6f43</OrgnlUETR>
      <OrgnlIntrBkSttlmAmt Ccy="EUR">12.50</OrgnlIntrBkSttlmAmt>
      <RtrdIntrBkSttlmAmt Ccy="EUR">12.00</RtrdIntrBkSttlmAmt>
      <IntrBkSttlmDt>2026-01-06</IntrBkSttlmDt>
      <RtrChain>
        <Dbtr><Pty><Nm>Moulin des Trois Ponts</Nm></Pty></Dbtr>
        <DbtrAgt><FinInstnId><BICFI>BANKZZ01XXX</BICFI></FinInstnId></DbtrAgt>
        <CdtrAgt><FinInstnId><BICFI>BANKZZ00XXX</BICFI></FinInstnId></CdtrAgt>
        <Cdtr><Pty><Nm>Bäckerei Morgenrot GmbH</Nm></Pty></Cdtr>
        <CdtrAcct><Id><IBAN>DE00123456780000000001</IBAN></Id></CdtrAcct>
      </RtrChain>
      <RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf>
    </TxInf>
  </PmtRtr>
</Document>
